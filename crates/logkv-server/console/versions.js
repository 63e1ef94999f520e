// The versions of one key, newest first, each with its difference from the previous one.

import { readEntry, readHistory } from "./api.js";
import { diffLines, omitUnchangedLines } from "./diff.js";
import { createElement, createVisibleText, getElement, updateChildren } from "./dom.js";
import { formatCount, formatLines, formatTime, hasValue } from "./format.js";
import { createLink } from "./route.js";

const PAGE_VERSIONS = 20;
const INITIAL_WINDOW_TXIDS = 4096;
const WINDOW_GROWTH_FACTOR = 16;
const CONTEXT_LINE_COUNT = 2;
const MAX_SHOWN_LINES = 2000;
const TAGS_BY_KIND = { added: "ins", removed: "del", same: "span", omitted: "span" };

export class VersionList {
  pageCount = 0;
  #tenant;
  key;
  #signal;
  /** Newest first. */
  #versions = [];
  /** The version before the oldest loaded one: null if there is none, undefined if it expired. */
  #predecessor;
  /** The highest txid that has not been searched, or 0 once the retention floor is reached. */
  #throughTxid;
  #snapshotTxid;

  constructor(tenant, key, snapshotTxid, signal) {
    [this.#tenant, this.key, this.#signal] = [tenant, key, signal];
    this.#throughTxid = this.#snapshotTxid = snapshotTxid;
  }

  /** A replay runs oldest first, so this searches backward in growing windows of txids. */
  async loadPage() {
    const expectedCount = ++this.pageCount * PAGE_VERSIONS;
    let windowTxids = INITIAL_WINDOW_TXIDS;
    while (this.#throughTxid > 0 && this.#versions.length < expectedCount) {
      const after = Math.max(0, this.#throughTxid - windowTxids);
      await this.#loadWindow(after, expectedCount - this.#versions.length);
      windowTxids *= WINDOW_GROWTH_FACTOR;
    }
    const txid = this.#versions.length ? this.#versions.at(-1).txid - 1 : this.#snapshotTxid;
    this.#predecessor = await readEntry(this.#tenant, this.key, txid, this.#signal).catch(
      (error) => {
        if (error.code !== "history_expired") throw error;
      },
    );
    this.renderVersions();
  }

  /** Adds the newest `limit` versions above `after`, or above the floor if `after` is null. */
  async #loadWindow(after, limit) {
    const parameters = { key: this.key, after, through: this.#throughTxid };
    const versions = [];
    try {
      for await (const { changes, ...details } of readHistory(
        this.#tenant,
        parameters,
        this.#signal,
      )) {
        if (versions.unshift({ ...details, ...changes[0] }) > limit + 1) versions.pop();
      }
    } catch (error) {
      if (error.code !== "history_expired") throw error;
      if (after !== null) return this.#loadWindow(null, limit);
    }
    this.#throughTxid = versions.length > limit ? versions.pop().txid : (after ?? 0);
    this.#versions.push(...versions);
  }

  renderVersions() {
    const isComplete = this.#throughTxid === 0;
    const versions = [...this.#versions, this.#predecessor];
    // A version from before the retention floor is readable, but it is not in the history.
    const shownVersions = isComplete && this.#predecessor ? versions : this.#versions;
    const items = shownVersions.map((version, index) =>
      createElement(
        "li",
        {},
        createHeader(version),
        createDiff(versions[index + 1], version, index),
      ),
    );
    showVersionItems(
      items,
      items.length ? "" : `The key has no version at txid ${this.#snapshotTxid}.`,
    );
    getElement("more-versions").hidden = isComplete;
  }
}

export function showVersionItems(items, message) {
  updateChildren(getElement("version-list"), items);
  getElement("versions-message").textContent = message;
  getElement("more-versions").hidden = true;
}

function createHeader({ txid, op = "put", commit_time: time, writer, request_id: requestId }) {
  const link = { href: createLink({ asOf: String(txid) }), title: "Browse as of this txid" };
  const details = { class: "muted", title: requestId ? `Request ID ${requestId}` : "" };
  return createElement(
    "header",
    {},
    createElement("a", time ? link : {}, `txid ${txid}`),
    createElement("span", { class: `badge ${op}` }, op),
    createElement(
      "span",
      { class: "muted" },
      time ? formatTime(time) : "before the retention floor",
    ),
    createElement("span", details, writer ? `by ${writer}` : ""),
  );
}

/** The version at `index` 0 is shown whole, and the others only around their changes. */
function createDiff(previous, version, index) {
  const shouldIndent = getElement("indent-json").checked;
  const newLines = formatLines(version, shouldIndent);
  const oldLines = previous === undefined ? newLines : formatLines(previous, shouldIndent);
  let lines = diffLines(oldLines, newLines);
  if (lines.length === 0) {
    return createElement("p", { class: "muted" }, hasValue(version) ? "Empty value." : "No value.");
  }
  if (index > 0 && previous !== undefined) lines = omitUnchangedLines(lines, CONTEXT_LINE_COUNT);
  if (lines.length > MAX_SHOWN_LINES) {
    const text = `⋯ ${formatCount(lines.length - MAX_SHOWN_LINES)} more lines; export to read them`;
    lines = [...lines.slice(0, MAX_SHOWN_LINES), { kind: "omitted", text }];
  }
  const createLine = ({ kind, text }) =>
    createElement(
      TAGS_BY_KIND[kind],
      kind === "omitted" ? { class: "muted" } : {},
      createVisibleText(text),
    );
  return createElement("pre", { class: "diff" }, ...lines.map(createLine));
}
