// The versions of one key, newest first, each with its difference from the previous one.
//
// The store refuses the txids between two epochs. So every txid in a request is one from a
// response, or that of a version less 1.

import { findUnchangedTxid, readEntry, readHistory, readHistoryPage, resolveTime } from "./api.js";
import { createElement, getElement, updateChildren } from "./dom.js";
import { formatTime, hasValue } from "./format.js";
import { fetchJson, getServerTime, retryOperation } from "./http.js";
import { createLink } from "./route.js";
import { sleepUnlessAborted } from "./tasks.js";
import { createDiffElements, createValueElements } from "./values.js";

const PAGE_VERSIONS = 20;
/** The versions that one step of the search for a deletion reads. */
const SEARCH_STEP_VERSIONS = 32;
/** An older list may be too many versions behind to say where a replay should start. */
const MAX_PREVIOUS_LIST_AGE_MS = 10_000;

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
  /** When that was known, by `Date.now`. */
  #confirmedTime = Date.now();
  /** A txid that a whole page of versions follows, or null if the page must be searched for. */
  #pageStartTxid = null;
  #labelsByWriter = new Map();

  /** `previousList` may have one page of the same key at an earlier snapshot. */
  constructor(tenant, key, snapshotTxid, previousList) {
    [this.#tenant, this.#key] = [tenant, key];
    this.#throughTxid = this.#confirmedTxid = snapshotTxid;
    if (previousList && Date.now() - previousList.#confirmedTime < MAX_PREVIOUS_LIST_AGE_MS) {
      this.#pageStartTxid = previousList.#throughTxid;
    }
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
    [this.#confirmedTxid, this.#confirmedTime] = [txid, Date.now()];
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
    const after = this.#pageStartTxid ?? (await this.#findPageStart(limit));
    this.#pageStartTxid = null;
    await retryOperation(() => this.#loadWindow(after || null, limit), this.#signal);
    const txid = this.#versions.length ? this.#versions.at(-1).txid - 1 : this.#confirmedTxid;
    this.#predecessor = await readEntry(this.#tenant, this.#key, txid, this.#signal).catch(
      (error) => {
        // Without a version, the snapshot itself has expired.
        if (error.code !== "history_expired" || !this.#versions.length) throw error;
      },
    );
  }

  /** A replay runs oldest first. Returns a txid that over `limit` versions follow, or else 0. */
  async #findPageStart(limit) {
    let txid = this.#throughTxid;
    try {
      for (let versionCount = 0; versionCount <= limit; ) {
        const entry = await readEntry(this.#tenant, this.#key, txid, this.#signal, {
          isKeyOnly: true,
        });
        const txids = entry ? [entry.txid] : await this.#findLastTxids(txid);
        if (!txids.length) return 0;
        versionCount += txids.length;
        txid = txids[0] - 1;
      }
    } catch (error) {
      if (error.code === "history_expired") return 0;
      throw error;
    }
    return txid;
  }

  /**
   * Returns the txids of some last versions up to `through`, oldest first. No read returns the txid
   * of a deletion, so this bisects the time after the newest version that it has seen.
   */
  async #findLastTxids(through) {
    const [tenant, key, signal] = [this.#tenant, this.#key, this.#signal];
    let [txids, after, startTime, middleTime, endTime] = [[], null, 0, 0, getServerTime()];
    for (;;) {
      const parameters = { key, after, through };
      const page = await readHistoryPage(tenant, parameters, SEARCH_STEP_VERSIONS, signal);
      if (page.transactions.length) {
        txids = page.transactions.map(({ txid }) => txid);
        if (page.throughTxid !== null) return txids;
        startTime = Date.parse(page.transactions.at(-1).commit_time);
      } else if (after === null || after === txids.at(-1)) return txids;
      else endTime = middleTime;
      middleTime = Math.floor((startTime + endTime) / 2);
      const txid = middleTime > startTime ? await resolveTime(tenant, key, middleTime, signal) : 0;
      after = Math.max(txids.at(-1), Math.min(txid, through));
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
