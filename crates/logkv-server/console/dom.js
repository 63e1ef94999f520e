// DOM utilities. Strings become text nodes, so stored data is never parsed as markup.

const BLOB_URL_LIFETIME_MS = 60_000;

export function getElement(id) {
  return document.getElementById(id);
}

export function createElement(tag, attributes, ...children) {
  return populateElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return populateElement(element, attributes, children);
}

function populateElement(element, attributes, children) {
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

/** Control, format and separator characters, which are invisible or reorder the text. */
const INVISIBLE_CHARACTER = /(?!\t)[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]/u;
const INVISIBLE_RUN = new RegExp(`((?:${INVISIBLE_CHARACTER.source})+)`, "u");
const MULTILINE_INVISIBLE_RUN = new RegExp(`((?:(?!\n)${INVISIBLE_CHARACTER.source})+)`, "u");
/** The layout work of an escape or a line break, relative to that of a plain character. */
const INVISIBLE_CHARACTER_COST = 32;
/** The same for a character that may need another font or direction. */
const NON_ASCII_CHARACTER_COST = 16;

/** Returns `text` as a fragment in which each invisible character is a highlighted escape. */
export function createVisibleText(text, { isMultiline = false } = {}) {
  const fragment = document.createDocumentFragment();
  const createEscapes = (run) =>
    createElement("span", { class: "escape" }, [...run].map(escapeText).join(""));
  text.split(isMultiline ? MULTILINE_INVISIBLE_RUN : INVISIBLE_RUN).forEach((part, index) => {
    fragment.append(index % 2 ? createEscapes(part) : part);
  });
  return fragment;
}

/** Returns the start of `text` that costs as much to show as `maxCost` plain characters. */
export function truncateText(text, maxCost) {
  let [length, cost, markCount] = [0, 0, 0];
  for (const character of text) {
    // The layout of consecutive combining marks takes quadratic time.
    markCount = /\p{M}/u.test(character) ? markCount + 1 : 0;
    cost += getCharacterCost(character) + markCount;
    if (cost > maxCost) break;
    length += character.length;
  }
  return text.slice(0, length);
}

function getCharacterCost(character) {
  if (INVISIBLE_CHARACTER.test(character)) return INVISIBLE_CHARACTER_COST;
  return character <= "~" ? 1 : NON_ASCII_CHARACTER_COST;
}

function escapeText(character) {
  return { "\n": "\\n", "\r": "\\r" }[character] ?? `\\u{${character.codePointAt(0).toString(16)}}`;
}

/** Shows `error` in the element `id`, or hides the element if `error` is null. */
export function showError(id, error) {
  if (error?.name !== "AbortError") {
    Object.assign(getElement(id), { hidden: !error, textContent: error?.message ?? "" });
  }
}

/** Replaces the children only if they differ, which preserves the focus and the selection. */
export function updateChildren(parent, children) {
  const current = [...parent.children];
  current.slice(children.length).forEach((child) => child.remove());
  children.forEach((child, index) => {
    if (!current[index]) parent.append(child);
    else if (!current[index].isEqualNode(child)) current[index].replaceWith(child);
  });
}

/** Returns whether a click is in progress, which is lost if its target moves or is replaced. */
export function isClickInProgress() {
  return document.querySelector("a:active, button:active") !== null;
}

export function downloadBlob(fileName, blob) {
  const url = URL.createObjectURL(blob);
  createElement("a", { href: url, download: fileName }).click();
  setTimeout(() => URL.revokeObjectURL(url), BLOB_URL_LIFETIME_MS);
}
