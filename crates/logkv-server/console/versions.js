// The versions of one key, newest first, each with its difference from the previous one.

import { readEntry, readFirstTransaction, readHistory } from "./api.js";
import { createElement, getElement, updateChildren } from "./dom.js";
import { formatTime, hasValue } from "./format.js";
import { fetchJson, retryOperation } from "./http.js";
import { createLink } from "./route.js";
import { sleepUnlessAborted } from "./tasks.js";
import { createDiffElements, createValueElements } from "./values.js";

const PAGE_VERSIONS = 20;
const INITIAL_WINDOW_TXIDS = 4096;
const WINDOW_GROWTH_FACTOR = 16;
/** A longer range without a version may be the gap before an epoch, which says nothing of density. */
const MIN_GAP_TXIDS = 2 ** 24;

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
    try {
      if (await readFirstTransaction(this.#tenant, parameters, signal)) return false;
    } catch (error) {
      if (error.code === "history_expired") return false;
      throw error;
    }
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

  /** A replay runs oldest first, so this searches backward in growing windows of txids. */
  async #loadVersions() {
    const expectedCount = ++this.pageCount * PAGE_VERSIONS;
    let windowTxids = INITIAL_WINDOW_TXIDS;
    while (this.#throughTxid > 0 && this.#versions.length < expectedCount) {
      if (windowTxids > INITIAL_WINDOW_TXIDS) {
        const skippedTxids = await this.#skipEmptyRange(windowTxids);
        if (skippedTxids >= MIN_GAP_TXIDS) windowTxids = INITIAL_WINDOW_TXIDS;
      }
      const after = Math.max(0, this.#throughTxid - windowTxids);
      const limit = expectedCount - this.#versions.length;
      await retryOperation(() => this.#loadWindow(after, limit), this.#signal);
      windowTxids *= WINDOW_GROWTH_FACTOR;
    }
    const txid = this.#versions.length ? this.#versions.at(-1).txid - 1 : this.#confirmedTxid;
    this.#predecessor = await readEntry(this.#tenant, this.#key, txid, this.#signal).catch(
      (error) => {
        // Without a version, the snapshot itself has expired.
        if (error.code !== "history_expired" || !this.#versions.length) throw error;
      },
    );
  }

  /** Lowers `#throughTxid` toward the next version, and returns by how much. */
  async #skipEmptyRange(windowTxids) {
    const startTxid = this.#throughTxid;
    try {
      const entry = await readEntry(this.#tenant, this.#key, startTxid, this.#signal);
      if (entry) this.#throughTxid = entry.txid;
      else if (windowTxids >= MIN_GAP_TXIDS) await this.#skipToDeletion();
    } catch (error) {
      // The next window handles the retention floor.
      if (error.code !== "history_expired") throw error;
    }
    return startTxid - this.#throughTxid;
  }

  /** No read returns the txid of a deletion, so this finds its window by an exponential search. */
  async #skipToDeletion() {
    const findNextTxid = async (after) => {
      const parameters = { key: this.#key, after, through: this.#throughTxid };
      return (await readFirstTransaction(this.#tenant, parameters, this.#signal))?.txid;
    };
    let [foundTxid, stepTxids] = [await findNextTxid(null), INITIAL_WINDOW_TXIDS];
    while (foundTxid && this.#throughTxid - foundTxid > INITIAL_WINDOW_TXIDS) {
      const halfTxids = Math.floor((this.#throughTxid - foundTxid) / 2);
      const after = foundTxid + Math.min(stepTxids, halfTxids);
      const txid = await findNextTxid(after);
      if (txid) foundTxid = txid;
      else this.#throughTxid = after;
      stepTxids *= WINDOW_GROWTH_FACTOR;
    }
  }

  /** Adds the newest `limit` versions above `after`, or above the floor if `after` is null. */
  async #loadWindow(after, limit) {
    const parameters = { key: this.#key, after, through: this.#throughTxid };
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
      // A replay that the floor has overtaken lacks the newest versions.
      if (after !== null || versions.length) return this.#loadWindow(null, limit);
    }
    this.#throughTxid = versions.length > limit ? versions.pop().txid : (after ?? 0);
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
  updateChildren(getElement("version-list"), items);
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
