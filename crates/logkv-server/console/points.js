// The text that names a snapshot: a txid, an RFC 3339 time, a relative time, or empty for the latest.

/** How far a commit time may be ahead of the estimate of the current time. */
const CLOCK_TOLERANCE_MS = 60_000;

export function isTxid(point) {
  return /^\d+$/.test(point);
}

export function isRelativeTime(point) {
  return point.startsWith("-");
}

/** Converts a txid or a time into the parameter `name` or `name_time`. */
export function encodePoint(name, point) {
  return { [isTxid(point) ? name : `${name}_time`]: point };
}

/** Converts each form in which the console shows a txid or a time into the form of the API. */
export function parsePoint(input, nowMs) {
  const text = input.trim();
  if (/^(latest|now)$/i.test(text)) return "";
  const txid = /(?:^|\btxid\s*)(\d+|\d{1,3}(?:,\d{3})+)(?:$| ·)/i.exec(text)?.[1];
  if (txid) return txid.replaceAll(",", "");
  const time = text.replace(/\s*UTC$/i, "Z");
  const timeOfDay = /^(\d\d:\d\d:\d\d(?:\.\d+)?)Z?$/.exec(time)?.[1];
  const offsetMs = Date.parse(`1970-01-01T${timeOfDay}Z`);
  if (Number.isNaN(offsetMs)) {
    // Every time on the page is UTC, and the label says so.
    return time.replace(/(?<=^\d{4}-\d\d-\d\d) /, "T").replace(/(?<=T[\d:.]+)$/, "Z");
  }
  // The list of live changes omits the date, which is that of the time's last occurrence.
  const date = new Date(nowMs + CLOCK_TOLERANCE_MS - offsetMs).toISOString().slice(0, 10);
  return `${date}T${timeOfDay}Z`;
}
