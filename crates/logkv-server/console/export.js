// Downloads JSON Lines in the formats of `logkv export`.

import { readHistory, readScanPages } from "./api.js";
import { createElement } from "./dom.js";
import { formatBytes } from "./format.js";

const PAGE_ROWS = 10_000;
/** The file is assembled in memory, so that a failed export leaves no truncated file. */
const MAX_EXPORT_LENGTH = 256 * 1024 * 1024;
const URL_LIFETIME_MS = 60_000;

export function exportSnapshot({ tenant, prefix }, txid) {
  return downloadRows(`${tenant}-snapshot-${txid}.jsonl`, readEntries(tenant, prefix, txid));
}

export function exportHistory({ tenant, prefix }, txid) {
  return downloadRows(`${tenant}-history-${txid}.jsonl`, readTransactions(tenant, prefix, txid));
}

async function* readTransactions(tenant, prefix, txid) {
  const lastLine = yield* readHistory(tenant, { prefix, through: txid });
  yield lastLine;
}

async function* readEntries(tenant, prefix, txid) {
  for await (const page of readScanPages(tenant, { prefix, as_of: txid, limit: PAGE_ROWS })) {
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
  const url = URL.createObjectURL(new Blob(lines, { type: "application/jsonl" }));
  createElement("a", { href: url, download: fileName }).click();
  setTimeout(() => URL.revokeObjectURL(url), URL_LIFETIME_MS);
}
