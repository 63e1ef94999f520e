// The scans, aggregates, replays and watches of the HTTP interface.

import {
  createUnavailableError,
  fetchJson,
  handleApiError,
  retryOperation,
  streamText,
} from "./http.js";

function getTenantPath(tenant, resource) {
  return `/v1/tenants/${encodeURIComponent(tenant)}/${resource}`;
}

export function readScanPage(tenant, parameters, signal) {
  return retryOperation(() => fetchJson(getTenantPath(tenant, "keys"), parameters, signal), signal);
}

export function readDigest(tenant, parameters, signal) {
  const path = getTenantPath(tenant, "digest");
  return retryOperation(() => fetchJson(path, parameters, signal), signal);
}

export function readAggregatePage(tenant, parameters, signal) {
  const path = getTenantPath(tenant, "aggregate");
  return retryOperation(() => fetchJson(path, parameters, signal), signal);
}

/** Yields the pages of a scan, all from one snapshot. */
export async function* readScanPages(tenant, parameters, signal) {
  let cursor = null;
  do {
    const page = await readScanPage(tenant, { ...parameters, cursor }, signal);
    yield page;
    cursor = page.next_cursor;
  } while (cursor);
}

/** Returns the version of `key` at `txid`, or null. A GET cannot name the keys `.` and `..`. */
export async function readEntry(tenant, key, txid, signal) {
  const parameters = { prefix: key, as_of: txid, limit: 1 };
  for await (const page of readScanPages(tenant, parameters, signal)) {
    if (page.items.length) return page.items[0].key === key ? page.items[0] : null;
  }
  return null;
}

/** Yields the complete lines of a response. */
async function* readLines(path, parameters, signal, options) {
  let remainder = "";
  for await (const text of streamText(path, parameters, signal, options)) {
    const lines = text.split("\n");
    lines[0] = remainder + lines[0];
    remainder = lines.pop();
    yield* lines;
  }
}

/** Yields the transactions of a replay and returns its last line, or throws if it is incomplete. */
export async function* readHistory(tenant, parameters, signal) {
  for await (const line of readLines(getTenantPath(tenant, "history"), parameters, signal)) {
    if (!line) continue;
    const record = JSON.parse(line);
    if (record.error) throw handleApiError(record.error);
    if ("through_txid" in record) return record;
    yield record;
  }
  throw createUnavailableError("the history ended before its through_txid");
}

/** Like `readHistory`, but continues after the last transaction when an error is transient. */
export async function* readResumedHistory(tenant, parameters, signal) {
  let [replay, after] = [null, parameters.after];
  const readNext = async () => {
    replay ??= readHistory(tenant, { ...parameters, after }, signal);
    return await replay.next().catch((error) => {
      replay = null;
      throw error;
    });
  };
  try {
    for (let step; !(step = await retryOperation(readNext, signal)).done; ) {
      after = step.value.txid;
      yield step.value;
    }
  } finally {
    await replay?.return();
  }
}

/** Returns the first `limit` transactions of a replay, and its `throughTxid` if it has fewer. */
export function readHistoryPage(tenant, parameters, limit, signal) {
  return retryOperation(async () => {
    const [replay, transactions] = [readHistory(tenant, parameters, signal), []];
    while (transactions.length < limit) {
      const { done, value } = await replay.next();
      if (done) return { transactions, throughTxid: value.through_txid };
      transactions.push(value);
    }
    await replay.return();
    return { transactions, throughTxid: null };
  }, signal);
}

/** Returns the end of a replay, or null if it has a transaction or its start has expired. */
export async function findUnchangedTxid(tenant, parameters, signal) {
  try {
    return (await readHistoryPage(tenant, parameters, 1, signal)).throughTxid;
  } catch (error) {
    if (error.code === "history_expired") return null;
    throw error;
  }
}

/** Returns the txid at `timeMs`, or 0 if that has expired. The token must cover `prefix`. */
export async function resolveTime(tenant, prefix, timeMs, signal) {
  const time = new Date(timeMs).toISOString();
  const parameters = { prefix, after_time: time, through_time: time };
  return (await findUnchangedTxid(tenant, parameters, signal)) ?? 0;
}

/** Yields the `progress` and `transaction` events of one watch connection, and always throws. */
export async function* readWatchEvents(tenant, parameters, signal) {
  let fields = {};
  // Behind a load balancer, a probe may reach another node than the watch.
  const options = { heartbeatMs: 1000 };
  for await (const line of readLines(getTenantPath(tenant, "watch"), parameters, signal, options)) {
    const field = /^(\w+): ?(.*)$/s.exec(line);
    if (field) fields[field[1]] = field[2];
    if (line || !fields.data) continue;
    const data = JSON.parse(fields.data);
    if (fields.event === "error") throw handleApiError(data.error);
    yield { type: fields.event, resumeTxid: fields.id, data };
    fields = {};
  }
  throw createUnavailableError("the node ended the watch");
}
