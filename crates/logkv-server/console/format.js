// Text forms of numbers, times and stored values.

const JSON_TOKEN = /"[^"\\]*(?:\\.[^"\\]*)*"|\{\s*\}|\[\s*\]|[{}[\],:]|[^\s{}[\],:"]+/g;
const MAX_INDENT_DEPTH = 32;
const PREVIEW_LENGTH = 160;
const HEX_LINE_BYTES = 16;
const COMPACT_FORMAT = new Intl.NumberFormat("en", {
  notation: "compact",
  maximumSignificantDigits: 3,
});

export function formatCount(count) {
  return count.toLocaleString("en");
}

export function formatCompact(number) {
  return COMPACT_FORMAT.format(number);
}

export function formatBytes(sizeBytes) {
  const exponent = Math.min(5, Math.floor(Math.log2(Math.max(1, sizeBytes)) / 10));
  const size = Number((sizeBytes / 1024 ** exponent).toFixed(1));
  return `${size} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][exponent]}`;
}

export function formatDuration(seconds) {
  const units = [
    [86400, "d"],
    [3600, "h"],
    [60, "min"],
    [1, "s"],
  ];
  const [scale, unit] = units.find(([scale]) => seconds >= scale) ?? [0.001, "ms"];
  return `${Number((seconds / scale).toPrecision(3))} ${unit}`;
}

/** Formats RFC 3339 text as `2027-01-31 12:00:00.123456 UTC`, which names the same snapshot. */
export function formatTime(text) {
  return text.replace("T", " ").replace("Z", " UTC");
}

/** Counts UTF-16 units. */
export function getCommonPrefixLength(left, right) {
  let length = 0;
  while (length < left.length && left[length] === right[length]) length++;
  return length;
}

export function decodeBase64(text) {
  return Uint8Array.from(atob(text), (character) => character.charCodeAt(0));
}

/** Returns the bytes of the value of an entry or a change. */
export function decodeValue(record) {
  return "value" in record
    ? new TextEncoder().encode(record.value)
    : decodeBase64(record.value_base64);
}

/** Whether an entry or a change has a value, which may be empty. */
export function hasValue(record) {
  return record != null && ("value" in record || "value_base64" in record);
}

/** Returns the start of the value of an entry or a change. */
export function formatPreview(record) {
  if ("value_base64" in record) return `(binary, ${formatBytes(atob(record.value_base64).length)})`;
  return record.value === "" ? "(empty)" : (record.value ?? "").slice(0, PREVIEW_LENGTH);
}

/** Returns the lines of a value: text, optionally indented JSON, or a hexadecimal dump. */
export function formatLines(record, shouldIndent) {
  if (!hasValue(record) || record.value === "") return [];
  if ("value_base64" in record) return formatHexLines(atob(record.value_base64));
  return (shouldIndent && isJson(record.value) ? indentJson(record.value) : record.value).split(
    "\n",
  );
}

function formatHexLines(bytes) {
  const formatByte = (byte) => byte.charCodeAt(0).toString(16).padStart(2, "0");
  return Array.from({ length: Math.ceil(bytes.length / HEX_LINE_BYTES) }, (_, index) => {
    const line = bytes.slice(index * HEX_LINE_BYTES, (index + 1) * HEX_LINE_BYTES);
    return [...line].map(formatByte).join(" ");
  });
}

function isJson(text) {
  try {
    return typeof JSON.parse(text) === "object";
  } catch {
    return false;
  }
}

/** Changes only whitespace. `JSON.stringify` would round large integers and drop repeated names. */
function indentJson(text) {
  let depth = 0;
  const startLine = (change) => `\n${"  ".repeat(Math.min((depth += change), MAX_INDENT_DEPTH))}`;
  const formatToken = (token) => {
    if (token === "{" || token === "[") return token + startLine(1);
    if (token === "}" || token === "]") return startLine(-1) + token;
    if (token === ",") return token + startLine(0);
    return token === ":" ? ": " : token;
  };
  return text.match(JSON_TOKEN).map(formatToken).join("");
}
