// A line diff by longest common subsequence.

/** Above this table size, the changed region is shown as removed and then added. */
const MAX_TABLE_CELLS = 1_000_000;

/** Returns `{kind, text}` for each line, where `kind` is `same`, `removed` or `added`. */
export function diffLines(oldLines, newLines) {
  const limit = Math.min(oldLines.length, newLines.length);
  let [start, end] = [0, 0];
  while (start < limit && oldLines[start] === newLines[start]) start++;
  while (start + end < limit && oldLines.at(-1 - end) === newLines.at(-1 - end)) end++;
  const trimLines = (lines) => lines.slice(start, lines.length - end);
  return [
    ...labelLines("same", newLines.slice(0, start)),
    ...alignLines(trimLines(oldLines), trimLines(newLines)),
    ...labelLines("same", newLines.slice(newLines.length - end)),
  ];
}

function labelLines(kind, lines) {
  return lines.map((text) => ({ kind, text }));
}

function alignLines(oldLines, newLines) {
  const result = [];
  let [row, column] = [0, 0];
  if (oldLines.length * newLines.length <= MAX_TABLE_CELLS) {
    const getLength = computeSubsequenceLengths(oldLines, newLines);
    while (row < oldLines.length && column < newLines.length) {
      if (oldLines[row] === newLines[column]) {
        result.push({ kind: "same", text: oldLines[row++] });
        column++;
      } else if (getLength(row + 1, column) >= getLength(row, column + 1)) {
        result.push({ kind: "removed", text: oldLines[row++] });
      } else {
        result.push({ kind: "added", text: newLines[column++] });
      }
    }
  }
  const removedLines = labelLines("removed", oldLines.slice(row));
  return result.concat(removedLines, labelLines("added", newLines.slice(column)));
}

/** Returns a function from two start indexes to the length of the suffixes' common subsequence. */
function computeSubsequenceLengths(oldLines, newLines) {
  const width = newLines.length + 1;
  const lengths = new Uint16Array((oldLines.length + 1) * width);
  const getLength = (row, column) => lengths[row * width + column];
  for (let row = oldLines.length - 1; row >= 0; row--) {
    for (let column = newLines.length - 1; column >= 0; column--) {
      lengths[row * width + column] =
        oldLines[row] === newLines[column]
          ? getLength(row + 1, column + 1) + 1
          : Math.max(getLength(row + 1, column), getLength(row, column + 1));
    }
  }
  return getLength;
}

/** Replaces each run of lines farther than `contextCount` from a change by one `omitted` line. */
export function omitUnchangedLines(lines, contextCount) {
  const result = [];
  lines.forEach((line, index) => {
    const neighbors = lines.slice(Math.max(0, index - contextCount), index + contextCount + 1);
    if (neighbors.some(({ kind }) => kind !== "same")) result.push(line);
    else if (result.at(-1)?.kind !== "omitted") result.push({ kind: "omitted", text: "⋯" });
  });
  return result;
}
