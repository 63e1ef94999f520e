// The key table and its breadcrumbs.

import { encodePoint, readScanPages } from "./api.js";
import { createElement, createVisibleText, getElement, updateChildren } from "./dom.js";
import { formatPreview } from "./format.js";
import { createLink } from "./route.js";

const PAGE_ROWS = 100;
const DELIMITER = "/";

/** The rows of one snapshot under a prefix, loaded a page at a time. */
export class KeyList {
  /** The snapshot, once a page is loaded. */
  readTxid = null;
  pageCount = 0;
  #route;
  #pages;
  #prefixes = [];
  #entries = [];
  #hasMore = true;

  constructor(route, signal) {
    const parameters = { prefix: route.prefix, delimiter: DELIMITER, limit: PAGE_ROWS };
    const asOf = encodePoint("as_of", route.asOf);
    this.#route = route;
    this.#pages = readScanPages(route.tenant, { ...parameters, ...asOf }, signal);
  }

  /** Loads and shows the next page that has rows. */
  async loadPage() {
    this.pageCount++;
    let rowCount = 0;
    while (this.#hasMore && rowCount === 0) {
      const { value: page, done } = await this.#pages.next();
      if (done) throw new Error("the scan has failed; select Show to restart it");
      this.#prefixes.push(...page.prefixes);
      this.#entries.push(...page.items);
      [this.readTxid, this.#hasMore] = [page.read_txid, page.next_cursor !== null];
      rowCount = page.prefixes.length + page.items.length;
    }
    this.#renderRows();
  }

  /** Applies a `route` that differs only in the selected key. */
  setRoute(route) {
    this.#route = route;
    if (this.readTxid !== null) this.#renderRows();
  }

  #renderRows() {
    const route = this.#route;
    const rows = [
      ...this.#prefixes.map((prefix) => this.#createRow(prefix, { prefix }, "prefix", "", "")),
      ...this.#entries.map(({ key, txid, ...value }) =>
        this.#createRow(
          key,
          { key },
          key === route.key ? "selected" : "",
          formatPreview(value),
          txid,
        ),
      ),
    ];
    showKeyRows(rows, rows.length ? "" : `No key has this prefix at txid ${this.readTxid}.`);
    getElement("more-keys").hidden = !this.#hasMore;
  }

  #createRow(name, changes, className, preview, txid) {
    const label = name.slice(this.#route.prefix.lastIndexOf(DELIMITER) + 1) || name;
    return createElement(
      "tr",
      { class: className },
      createElement("td", {}, createKeyLink(label, changes)),
      createElement(
        "td",
        { class: "muted" },
        createElement("code", {}, createVisibleText(preview)),
      ),
      createElement("td", { class: "number muted" }, txid),
    );
  }
}

export function showKeyRows(rows, message) {
  updateChildren(getElement("key-rows"), rows);
  getElement("keys-message").textContent = message;
  getElement("more-keys").hidden = true;
}

/** Returns a link that shows `label` and applies `changes` to the route. */
export function createKeyLink(label, changes) {
  const code = createElement("code", {}, createVisibleText(label));
  return createElement("a", { href: createLink(changes), title: label }, code);
}

export function renderBreadcrumbs({ tenant, prefix }) {
  const parts = prefix ? prefix.split(/(?<=\/)/) : [];
  const links = parts.map((part, index) =>
    createKeyLink(part, { prefix: parts.slice(0, index + 1).join("") }),
  );
  updateChildren(getElement("breadcrumbs"), [createKeyLink(tenant, { prefix: "" }), ...links]);
}
