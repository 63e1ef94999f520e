// The HTTP interface of the node that served the page.

const TOKEN_ITEM = "logkv-token";
let clockOffsetMs = 0;

/** An error response, with its `code` and details. */
export class ApiError extends Error {
  constructor({ message, ...details }) {
    super(`${details.code}: ${message}`);
    Object.assign(this, details);
  }
}

export function getToken() {
  return sessionStorage.getItem(TOKEN_ITEM);
}

export function setToken(token) {
  if (token === null) sessionStorage.removeItem(TOKEN_ITEM);
  else sessionStorage.setItem(TOKEN_ITEM, token);
}

/** Returns an estimate of the node's time in milliseconds, which is never ahead of it. */
export function getServerTime() {
  return Date.now() + clockOffsetMs;
}

/** Converts a txid or a time into the parameter `name` or `name_time`. */
export function encodePoint(name, point) {
  return { [/^\d+$/.test(point) ? name : `${name}_time`]: point };
}

export function getTenantPath(tenant, resource) {
  return `/v1/tenants/${encodeURIComponent(tenant)}/${resource}`;
}

/** Sends a GET without the `parameters` that are empty, and throws on an error status. */
export async function sendRequest(path, parameters, signal) {
  const query = Object.entries(parameters)
    .filter(([, value]) => (value ?? "") !== "")
    .map(([name, value]) => `${name}=${encodeURIComponent(value)}`);
  const url = query.length ? `${path}?${query.join("&")}` : path;
  const headers = { Authorization: `Bearer ${getToken()}` };
  const response = await fetch(url, { headers, signal, cache: "no-store" });
  const serverTimeUs = response.headers.get("logkv-time-us");
  if (serverTimeUs) clockOffsetMs = Math.floor(serverTimeUs / 1000) - Date.now();
  if (response.ok) return response;
  const body = await response.json().catch(() => null);
  const error = new ApiError(
    body?.error ?? { code: "unavailable", message: `HTTP ${response.status}` },
  );
  if (error.code === "unauthenticated") {
    dispatchEvent(new CustomEvent("unauthenticated", { detail: error }));
  }
  throw error;
}

export async function fetchJson(path, parameters, signal) {
  return (await sendRequest(path, parameters, signal)).json();
}

/** Yields the pages of a scan, all from one snapshot. */
export async function* readScanPages(tenant, parameters, signal) {
  let cursor = null;
  do {
    const query = cursor ? { cursor, limit: parameters.limit } : parameters;
    const page = await fetchJson(getTenantPath(tenant, "keys"), query, signal);
    yield page;
    cursor = page.next_cursor;
  } while (cursor);
}

/** Returns the version of `key` at `txid`, or null. A GET cannot name the keys `.` and `..`. */
export async function readEntry(tenant, key, txid, signal) {
  for await (const page of readScanPages(tenant, { prefix: key, as_of: txid, limit: 1 }, signal)) {
    if (page.items.length) return page.items[0].key === key ? page.items[0] : null;
  }
  return null;
}

/** Yields the complete lines of the body of `response`. */
export async function* readLines(response) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let remainder = "";
  try {
    for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
      const lines = chunk.value.split("\n");
      lines[0] = remainder + lines[0];
      remainder = lines.pop();
      yield* lines;
    }
  } finally {
    // This rejects only with an error that `read` has already thrown.
    await reader.cancel().catch(() => {});
  }
}

/** Yields the transactions of a replay and returns its last line, or throws if it is incomplete. */
export async function* readHistory(tenant, parameters, signal) {
  const response = await sendRequest(getTenantPath(tenant, "history"), parameters, signal);
  for await (const line of readLines(response)) {
    if (!line) continue;
    const record = JSON.parse(line);
    if (record.error) throw new ApiError(record.error);
    if ("through_txid" in record) return record;
    yield record;
  }
  throw new ApiError({ code: "unavailable", message: "the history ended before its through_txid" });
}

/** Yields the `progress` and `transaction` events of one watch connection, and always throws. */
export async function* readWatchEvents(tenant, parameters, signal) {
  const response = await sendRequest(getTenantPath(tenant, "watch"), parameters, signal);
  let fields = {};
  for await (const line of readLines(response)) {
    const field = /^(\w+): ?(.*)$/s.exec(line);
    if (field) fields[field[1]] = field[2];
    if (line || !fields.data) continue;
    const data = JSON.parse(fields.data);
    if (fields.event === "error") throw new ApiError(data.error);
    yield { type: fields.event, resumeTxid: fields.id, data };
    fields = {};
  }
  throw new ApiError({ code: "unavailable", message: "the node ended the watch" });
}
