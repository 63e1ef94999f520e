// Downloads JSON Lines in the formats of `logkv export`.

import { readHistory, readScanPages } from "./api.js";
import { downloadBlob } from "./dom.js";
import { formatBytes } from "./format.js";

const PAGE_ROWS = 10_000;
/** The file is assembled in memory, so that a failed export leaves no truncated file. */
const MAX_EXPORT_LENGTH = 256 * 1024 * 1024;

export function exportSnapshot({ tenant, prefix, txid }, signal) {
  return downloadRows(
    `${tenant}-snapshot-${txid}.jsonl`,
    readEntries(tenant, prefix, txid, signal),
  );
}

export function exportHistory({ tenant, prefix, txid }, signal) {
  return downloadRows(
    `${tenant}-history-${txid}.jsonl`,
    readTransactions(tenant, prefix, txid, signal),
  );
}

async function* readTransactions(tenant, prefix, txid, signal) {
  const lastLine = yield* readHistory(tenant, { prefix, through: txid }, signal);
  yield lastLine;
}

async function* readEntries(tenant, prefix, txid, signal) {
  for await (const page of readScanPages(
    tenant,
    { prefix, as_of: txid, limit: PAGE_ROWS },
    signal,
  )) {
    yield* page.items;
  }
}

async function downloadRows(fileName, rows) {
  const lines = [];
  let length = 0;
  for await (const row of rows) {
    lines.push(`${JSON.stringify(row)}\n`);
    length += lines.at(-1).length;
    if (length > MAX_EXPORT_LENGTH) {
      throw new Error(`The export exceeds ${formatBytes(MAX_EXPORT_LENGTH)}; use logkv export.`);
    }
  }
  downloadBlob(fileName, new Blob(lines, { type: "application/jsonl" }));
}
