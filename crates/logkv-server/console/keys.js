// The key table and its breadcrumbs.

import { readScanPage } from "./api.js";
import { createElement, createVisibleText, getElement, updateChildren } from "./dom.js";
import { formatPreview, getCommonPrefixLength } from "./format.js";
import { encodePoint } from "./points.js";
import { createLink, parseRoute } from "./route.js";
import { getTokenScope } from "./token.js";

const PAGE_ROWS = 100;
const DELIMITER = "/";
/** It has one body for each page. */
const table = getElement("key-rows");

/** The rows of one snapshot under a prefix, loaded a page at a time. Loading shows nothing. */
export class KeyList {
  /** The snapshot, once a page is loaded. */
  readTxid = null;
  /** Includes a page that is loading. */
  pageCount = 0;
  #route;
  #cursor = null;
  /** The items of the last loaded page. */
  #items = [];
  /** The key of each shown row, or null for a prefix. */
  #keys = [];
  #hasMore = true;

  constructor(route) {
    this.#route = route;
  }

  /** Loads the next page that has rows. */
  async loadPage(signal) {
    const { tenant, prefix, asOf } = this.#route;
    const parameters = { prefix, delimiter: DELIMITER, limit: PAGE_ROWS };
    Object.assign(parameters, encodePoint("as_of", asOf));
    this.pageCount++;
    let items = [];
    while (this.#hasMore && items.length === 0) {
      const page = await readScanPage(tenant, { ...parameters, cursor: this.#cursor }, signal);
      items = [...page.prefixes.map((key) => ({ key, isPrefix: true })), ...page.items];
      [this.readTxid, this.#cursor] = [page.read_txid, page.next_cursor];
      this.#hasMore = page.next_cursor !== null;
    }
    signal.throwIfAborted();
    this.#items = items.sort((left, right) => compareKeys(left.key, right.key));
  }

  /** Shows the last loaded page. The first replaces the rows of the previous list. */
  showPage() {
    const isFirstPage = this.#keys.length === 0;
    this.#keys.push(...this.#items.map(({ key, isPrefix }) => (isPrefix ? null : key)));
    const rows = this.#items.map(({ key, isPrefix, txid, ...value }) =>
      isPrefix
        ? this.#createRow(key, { prefix: key, key: "" }, "prefix", "", "")
        : this.#createRow(key, { key }, "", formatPreview(value), txid),
    );
    if (isFirstPage)
      showKeyRows(rows, rows.length ? "" : `No key has this prefix at txid ${this.readTxid}.`);
    else table.createTBody().append(...rows);
    getElement("more-keys").hidden = !this.#hasMore;
    const { prefix } = this.#route;
    // The prefix may be the name of a deleted key.
    if (isFirstPage && prefix && !prefix.endsWith(DELIMITER) && this.#keys[0] !== prefix) {
      const link = createKeyLink(prefix, { key: prefix });
      getElement("keys-message").append(" Show earlier versions of ", link, ".");
    }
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
  const index = getCommonPrefixLength(left, right);
  return (left.codePointAt(index) ?? -1) - (right.codePointAt(index) ?? -1);
}

export function showKeyRows(rows, message) {
  const [firstBody, ...otherBodies] = table.tBodies;
  otherBodies.forEach((body) => body.remove());
  updateChildren(firstBody, rows);
  getElement("keys-message").replaceChildren(message);
  getElement("more-keys").hidden = true;
}

/** Returns a link to the preceding snapshot if `error` refuses a txid between two epochs. */
export function describeTxidGap({ previous_txid: txid }) {
  if (txid === undefined) return "";
  const link = createKeyLink(`txid ${txid}`, { asOf: String(txid) });
  return createElement("span", {}, "This store has no such txid. The last one before it is ", link);
}

/** Returns a link that shows `label` and applies `changes` to the route. */
export function createKeyLink(label, changes) {
  const code = createElement("code", {}, createVisibleText(label));
  return createElement("a", { href: createLink(changes), title: label }, code);
}

/** Makes the links of the rows and the breadcrumbs name `txid`, or undoes that if it is null. */
export function pinLinks(txid) {
  const filter = txid === null ? "[data-txid]" : `:not([data-txid="${txid}"])`;
  for (const link of document.querySelectorAll(`:is(#key-rows, #breadcrumbs) a${filter}`)) {
    const route = parseRoute(link.getAttribute("href"));
    link.setAttribute("href", createLink({ asOf: String(txid ?? "") }, route));
    if (txid === null) delete link.dataset.txid;
    else link.dataset.txid = txid;
  }
}

export function renderBreadcrumbs({ tenant, prefix }) {
  const parts = prefix ? prefix.split(/(?<=\/)/) : [];
  const createBreadcrumb = (label, index) => {
    const changes = { prefix: parts.slice(0, index).join("") };
    const isReadable = changes.prefix.startsWith(getTokenScope()?.prefix ?? "");
    if (isReadable) return createKeyLink(label, changes);
    return createElement("code", {}, createVisibleText(label));
  };
  updateChildren(getElement("breadcrumbs"), [tenant, ...parts].map(createBreadcrumb));
}
