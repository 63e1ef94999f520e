// The versions of one key, newest first, each with its difference from the previous one.
//
// The store refuses the txids between two epochs. So every txid in a request is one from a
// response, or that of a version less 1.

import { findUnchangedTxid, readEntry, readHistory } from "./api.js";
import { createElement, getElement, updateChildren } from "./dom.js";
import { formatTime, hasValue } from "./format.js";
import { fetchJson, retryOperation } from "./http.js";
import { createLink } from "./route.js";
import { sleepUnlessAborted } from "./tasks.js";
import { createDiffElements, createValueElements } from "./values.js";

const PAGE_VERSIONS = 20;

/** The versions up to one snapshot, loaded a page at a time. Loading shows nothing. */
export class VersionList {
  /** Includes a page that is loading. */
  pageCount = 0;
  #tenant;
  #key;
  /** That of the last call of `loadPage`. */
  #signal;
  /** Newest first. */
  #versions = [];
  #items = [];
  /** The version before the oldest loaded one: null if there is none, undefined if it expired. */
  #predecessor;
  /** The highest txid that has not been searched, or 0 once the retention floor is reached. */
  #throughTxid;
  /** The newest snapshot that is known to have these versions. */
  #confirmedTxid;
  #labelsByWriter = new Map();

  constructor(tenant, key, snapshotTxid) {
    [this.#tenant, this.#key] = [tenant, key];
    this.#throughTxid = this.#confirmedTxid = snapshotTxid;
  }

  async loadPage(signal) {
    this.#signal = signal;
    await this.#loadVersions();
    await this.#loadLabels();
    await this.#createItems();
    signal.throwIfAborted();
  }

  /** Returns whether the store confirms that the key has no further version up to `txid`. */
  async isCurrentAt(txid, signal) {
    const parameters = { key: this.#key, after: this.#confirmedTxid, through: txid };
    if ((await findUnchangedTxid(this.#tenant, parameters, signal)) === null) return false;
    this.#confirmedTxid = txid;
    return true;
  }

  showVersions() {
    const isComplete = this.#throughTxid === 0;
    const hasExpired = isComplete && this.#predecessor === undefined;
    const message = this.#items.length
      ? ""
      : `The key has no version at txid ${this.#confirmedTxid}.`;
    showVersionItems(this.#items, hasExpired ? "Older versions have expired." : message);
    getElement("more-versions").hidden = isComplete;
  }

  async #loadVersions() {
    const limit = ++this.pageCount * PAGE_VERSIONS - this.#versions.length;
    await retryOperation(() => this.#loadNewest(limit), this.#signal);
    const txid = this.#versions.length ? this.#versions.at(-1).txid - 1 : this.#confirmedTxid;
    this.#predecessor = await readEntry(this.#tenant, this.#key, txid, this.#signal).catch(
      (error) => {
        // Without a version, the snapshot itself has expired.
        if (error.code !== "history_expired" || !this.#versions.length) throw error;
      },
    );
  }

  /** Adds the newest `limit` versions up to `#throughTxid`. One more shows whether any is older. */
  async #loadNewest(limit) {
    const through = this.#throughTxid;
    const parameters = { key: this.#key, through, reverse: true, limit: limit + 1 };
    const [history, versions] = [readHistory(this.#tenant, parameters, this.#signal), []];
    try {
      for await (const { changes, ...details } of history) {
        versions.push({ ...details, ...changes[0] });
      }
    } catch (error) {
      // The floor has passed the versions that remain.
      if (error.code !== "history_expired") throw error;
    }
    this.#throughTxid = versions.length > limit ? versions.pop().txid : 0;
    this.#versions.push(...versions);
  }

  /** A version stays unlabeled after any error, as for a token that covers only a prefix. */
  async #loadLabels() {
    const loadLabel = async (writer) => {
      const parameters = { tenant: this.#tenant, token_id: writer };
      const page = await fetchJson("/v1/tokens", parameters, this.#signal).catch(() => null);
      this.#labelsByWriter.set(writer, page?.tokens[0]?.label);
    };
    const writers = [...new Set(this.#versions.map((version) => version.writer))];
    await Promise.all(writers.filter((writer) => !this.#labelsByWriter.has(writer)).map(loadLabel));
    this.#signal.throwIfAborted();
    for (const version of this.#versions) version.label = this.#labelsByWriter.get(version.writer);
  }

  async #createItems() {
    const isComplete = this.#throughTxid === 0;
    const versions = [...this.#versions, this.#predecessor];
    // A version from before the retention floor is readable, but it is not in the history.
    const shownVersions = isComplete && this.#predecessor ? versions : this.#versions;
    const items = this.#items;
    for (let index = items.length; index < shownVersions.length; index++) {
      items.push(createItem(versions[index + 1], versions[index], index === 0));
      // The browser handles input between two comparisons of large values.
      if (!(await sleepUnlessAborted(0, this.#signal))) return;
    }
  }
}

export function showVersionItems(items, message) {
  const list = getElement("version-list");
  const scrollTop = list.querySelector(".value")?.scrollTop;
  updateChildren(list, items);
  if (scrollTop) list.querySelector(".value")?.scrollTo(0, scrollTop);
  getElement("versions-message").textContent = message;
  getElement("more-versions").hidden = true;
}

function createHeader(version) {
  const { txid, op = "put", commit_time: time, request_id: requestId } = version;
  const writer = version.label ? `${version.writer} (${version.label})` : version.writer;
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

/** Shows the whole value if it `isNewest`, or if `previous` has expired and so is undefined. */
function createItem(previous, version, isNewest) {
  const shouldIndent = getElement("indent-json").checked;
  const isComparable = previous !== undefined;
  const shouldShowValue = hasValue(version) && (isNewest || !isComparable);
  return createElement(
    "li",
    { "data-key": version.key },
    createHeader(version),
    ...(isComparable ? createDiffElements(previous, version, shouldIndent) : []),
    ...(shouldShowValue ? createValueElements(version, shouldIndent) : []),
  );
}
