// The lines that differ between two values, with a few around them.

import { formatCount } from "./format.js";
import { diffArrays } from "./vendor/diff-10.0.1/diff/array.js";

const CONTEXT_LINE_COUNT = 2;
/** Limits each run of removed or added lines, so that one run cannot displace the next. */
const MAX_RUN_LINES = 100;
const MAX_LINES = 400;
const DIFF_TIMEOUT_MS = 500;

/**
 * Returns `{kind, text, counterparts}` for each line, where `kind` is `same`, `removed`, `added` or
 * `omitted`, and `counterparts` are the lines that the line's run replaces or is replaced by.
 */
export function diffLines(oldLines, newLines) {
  const runs = diffArrays(oldLines, newLines, { timeout: DIFF_TIMEOUT_MS });
  if (!runs) return [{ kind: "omitted", text: "⋯ too many differences to compare" }];
  const lines = runs.flatMap(({ added, removed, value }, index) => {
    const kind = (added && "added") || (removed && "removed") || "same";
    const otherRun = [runs[index - 1], runs[index + 1]].find((run) => run?.added || run?.removed);
    const counterparts = kind === "same" ? [] : otherRun?.value.slice(0, MAX_RUN_LINES);
    const runLines = value.map((text) => ({ kind, text, counterparts }));
    if (kind !== "same") return omitMiddleLines(runLines, MAX_RUN_LINES, 0);
    const headCount = index > 0 ? CONTEXT_LINE_COUNT : 0;
    return omitMiddleLines(runLines, headCount, index < runs.length - 1 ? CONTEXT_LINE_COUNT : 0);
  });
  return omitMiddleLines(lines, MAX_LINES, 0);
}

function omitMiddleLines(lines, headCount, tailCount) {
  const tailIndex = lines.length - tailCount;
  if (tailIndex - headCount <= 1) return lines;
  const omittedLines = lines.slice(headCount, tailIndex);
  const { kind } = omittedLines[0];
  const text = omittedLines.every((line) => line.kind === kind)
    ? `⋯ ${formatCount(omittedLines.length)} ${kind === "same" ? "unchanged" : kind} lines`
    : "⋯ further differences";
  return [...lines.slice(0, headCount), { kind: "omitted", text }, ...lines.slice(tailIndex)];
}
