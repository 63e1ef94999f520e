// The key table and its breadcrumbs.

import { readScanPages } from "./api.js";
import { createElement, createVisibleText, getElement, updateChildren } from "./dom.js";
import { formatPreview } from "./format.js";
import { encodePoint } from "./points.js";
import { createLink } from "./route.js";

const PAGE_ROWS = 100;
const DELIMITER = "/";
/** It has one body for each page. */
const table = getElement("key-rows");

/** The rows of one snapshot under a prefix, loaded a page at a time. */
export class KeyList {
  /** The snapshot, once a page is loaded. */
  readTxid = null;
  pageCount = 0;
  #route;
  #pages;
  /** The key of each row, or null for a prefix. */
  #keys = [];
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
    let items = [];
    const isFirstPage = this.readTxid === null;
    while (this.#hasMore && items.length === 0) {
      const { value: page, done } = await this.#pages.next();
      if (done) throw new Error("the scan has failed; select Show to restart it");
      items = [...page.prefixes.map((key) => ({ key, isPrefix: true })), ...page.items];
      [this.readTxid, this.#hasMore] = [page.read_txid, page.next_cursor !== null];
    }
    items.sort((left, right) => compareKeys(left.key, right.key));
    this.#keys.push(...items.map(({ key, isPrefix }) => (isPrefix ? null : key)));
    const rows = items.map(({ key, isPrefix, txid, ...value }) =>
      isPrefix
        ? this.#createRow(key, { prefix: key, key: "" }, "prefix", "", "")
        : this.#createRow(key, { key }, "", formatPreview(value), txid),
    );
    if (isFirstPage)
      showKeyRows(rows, rows.length ? "" : `No key has this prefix at txid ${this.readTxid}.`);
    else table.createTBody().append(...rows);
    getElement("more-keys").hidden = !this.#hasMore;
  }

  selectKey(key) {
    table.querySelector(".selected")?.classList.remove("selected");
    table.querySelectorAll("tbody tr")[this.#keys.indexOf(key)]?.classList.add("selected");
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

/** Orders by code points, like the store's UTF-8 bytes. The operator `<` orders by UTF-16 units. */
function compareKeys(left, right) {
  let index = 0;
  while (index < left.length && left[index] === right[index]) index++;
  return (left.codePointAt(index) ?? -1) - (right.codePointAt(index) ?? -1);
}

export function showKeyRows(rows, message) {
  const [firstBody, ...otherBodies] = table.tBodies;
  otherBodies.forEach((body) => body.remove());
  updateChildren(firstBody, rows);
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
