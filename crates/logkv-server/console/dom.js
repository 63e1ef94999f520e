// DOM utilities. Strings become text nodes, so stored data is never parsed as markup.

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
const INVISIBLE_CHARACTER = /((?!\t)[\p{Cc}\p{Cf}\p{Zl}\p{Zp}])/u;

/** Returns `text` as a fragment in which each invisible character is a highlighted escape. */
export function createVisibleText(text) {
  const fragment = document.createDocumentFragment();
  text.split(INVISIBLE_CHARACTER).forEach((part, index) => {
    fragment.append(
      index % 2 ? createElement("span", { class: "escape" }, escapeText(part)) : part,
    );
  });
  return fragment;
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
