// Downloads JSON Lines in the formats of `logkv export`.

import { readDigest, readResumedHistory, readScanPages } from "./api.js";
import { downloadBlob } from "./dom.js";
import { formatBytes } from "./format.js";
import { addManifest } from "./manifest.js";

const PAGE_ROWS = 10_000;
/** The file is assembled in memory, so that a failed export leaves no truncated file. */
const MAX_EXPORT_LENGTH = 256 * 1024 * 1024;

export function exportSnapshot({ tenant, prefix, txid }, signal) {
  return downloadRows(
    `${tenant}-snapshot-${txid}.jsonl`,
    readEntries(tenant, prefix, txid, signal),
    { tenant, prefix, as_of_txid: txid },
  );
}

/**
 * Returns the txid after which the export starts. It names that start, so the retention floor is
 * taken from the refusal of an earlier one.
 */
export async function exportHistory({ tenant, prefix, txid }, signal, after = 0) {
  try {
    await downloadRows(
      `${tenant}-history-${txid}.jsonl`,
      readResumedHistory(tenant, { prefix, after, through: txid }, signal),
      { tenant, prefix, after_txid: after, through_txid: txid },
      [`${JSON.stringify({ through_txid: txid })}\n`],
      readDigest(tenant, { prefix, after, through: txid }, signal),
    );
    return after;
  } catch (error) {
    const floor = error.retention_floor_txid;
    if (!(floor > after && floor <= txid)) throw error;
    return exportHistory({ tenant, prefix, txid }, signal, floor);
  }
}

async function* readEntries(tenant, prefix, txid, signal) {
  for await (const page of readScanPages(
    tenant,
    { prefix, as_of: txid, limit: PAGE_ROWS, with_ttl: true },
    signal,
  )) {
    yield* page.items;
  }
}

async function collectLines(rows) {
  const lines = [];
  let length = 0;
  for await (const row of rows) {
    lines.push(`${JSON.stringify(row)}\n`);
    length += lines.at(-1).length;
    if (length > MAX_EXPORT_LENGTH) {
      throw new Error(`The export exceeds ${formatBytes(MAX_EXPORT_LENGTH)}; use logkv export.`);
    }
  }
  return lines;
}

async function downloadRows(fileName, rows, start, lastLines = [], pendingDigest = undefined) {
  const [lines, signedDigest] = await Promise.all([collectLines(rows), pendingDigest]);
  const parts = addManifest(start, lines, lastLines, signedDigest);
  downloadBlob(fileName, new Blob(parts, { type: "application/jsonl" }));
}
