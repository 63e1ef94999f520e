// A stored value, and its difference from another, within a bounded size of the DOM.

import { diffLines } from "./diff.js";
import { createElement, createVisibleText, downloadBlob, truncateText } from "./dom.js";
import {
  decodeValue,
  formatBytes,
  formatCount,
  formatLines,
  getCommonPrefixLength,
} from "./format.js";

const MAX_VALUE_COST = 256 * 1024;
const MAX_DIFF_COST = 64 * 1024;
/** The most characters before a line's first difference, and the share of its cost for each. */
const MAX_CONTEXT_LENGTH = 40;
const CONTEXT_COST = 128;
const TAGS_BY_KIND = { added: "ins", removed: "del", same: "span", omitted: "small" };

/** Returns the elements that show the value of `version`, and download its exact bytes. */
export function createValueElements(version, shouldIndent) {
  const bytes = decodeValue(version);
  if (bytes.length === 0) return [createElement("p", { class: "muted" }, "Empty value.")];
  const button = createElement("button", { type: "button", class: "link" }, "Download");
  button.addEventListener("click", () => downloadBlob(`value-${version.txid}`, new Blob([bytes])));
  const text = createBoundedText(formatLines(version, shouldIndent).join("\n"), MAX_VALUE_COST);
  return [
    createElement("p", { class: "muted" }, `Value, ${formatBytes(bytes.length)}`, button),
    createElement("pre", { class: "value" }, ...text),
  ];
}

/** Returns the elements that show what changed between the values of `previous` and `version`. */
export function createDiffElements(previous, version, shouldIndent) {
  const lines = diffLines(formatLines(previous, shouldIndent), formatLines(version, shouldIndent));
  const createLine = (line) =>
    createElement(
      TAGS_BY_KIND[line.kind],
      {},
      ...createLineText(line, MAX_DIFF_COST / lines.length),
    );
  return lines.length ? [createElement("pre", { class: "diff" }, ...lines.map(createLine))] : [];
}

/** Omits the start of a line whose first difference would otherwise be cut off. */
function createLineText({ text, counterparts = [] }, maxCost) {
  const visibleLength = truncateText(text, maxCost).length;
  if (visibleLength === text.length) return createBoundedText(text, maxCost);
  const index = Math.max(0, ...counterparts.map((other) => getCommonPrefixLength(text, other)));
  if (index < visibleLength / 2) return createBoundedText(text, maxCost);
  let start = Math.max(0, index - Math.min(MAX_CONTEXT_LENGTH, Math.ceil(maxCost / CONTEXT_COST)));
  // A surrogate pair stays whole.
  if (text.codePointAt(start - 1) > 0xffff) start--;
  const note = start ? [createElement("small", {}, `${formatCount(start)} characters ⋯ `)] : [];
  return [...note, ...createBoundedText(text.slice(start), maxCost)];
}

function createBoundedText(text, maxCost) {
  const start = truncateText(text, maxCost);
  const fragment = createVisibleText(start, { isMultiline: true });
  if (start.length === text.length) return [fragment];
  const note = ` ⋯ ${formatCount(text.length - start.length)} more characters`;
  return [fragment, createElement("small", {}, note)];
}
