// The count and the size of the keys under the shown prefix.

import { readAggregatePage } from "./api.js";
import { getElement } from "./dom.js";
import { formatBytes, formatCount } from "./format.js";

/** So that a live view does not keep a node busy, a larger prefix is counted only on request. */
const MAX_AUTOMATIC_PAGES = 2;

/** The totals of one snapshot, loaded a page at a time. */
export class Totals {
  /** Whether the user has asked for all pages. */
  isUnlimited = false;
  #snapshot;
  #count = 0;
  #sizeBytes = 0;
  #cursor = null;

  constructor(snapshot) {
    this.#snapshot = snapshot;
  }

  /** Adds and shows the next pages. */
  async loadPages(signal) {
    const { tenant, prefix, txid } = this.#snapshot;
    for (let index = 0; this.isUnlimited || index < MAX_AUTOMATIC_PAGES; index++) {
      const parameters = { prefix, as_of: txid, cursor: this.#cursor };
      const page = await readAggregatePage(tenant, parameters, signal);
      signal.throwIfAborted();
      this.#count += page.count;
      this.#sizeBytes += page.size_bytes;
      this.#cursor = page.next_cursor;
      const keys = `${formatCount(this.#count)} ${this.#count === 1 ? "key" : "keys"}`;
      const text = `${keys} · ${formatBytes(this.#sizeBytes)}`;
      showTotals(this.#cursor ? `At least ${text}` : text);
      if (!this.#cursor) return;
    }
    getElement("count-keys").hidden = false;
  }
}

export function showTotals(text) {
  getElement("key-totals").textContent = text;
  getElement("count-keys").hidden = true;
}
