/** Keeps the keys under a prefix in memory, and prints their number after each transaction. */

import { Client, HistoryExpiredError } from "logkv";

const prefix = process.argv[2] ?? "";
const client = new Client();

async function followPrefix(): Promise<void> {
  const { entries, watch } = await client.snapshotThenFollow(prefix);
  console.log(`${entries.size} keys at txid ${watch.txid}`);
  for await (const { txid, changes } of watch) {
    for (const { key, value } of changes) {
      if (value) entries.set(key, { key, value, txid });
      else entries.delete(key);
    }
    console.log(`${entries.size} keys at txid ${txid}`);
  }
}

while (true) {
  try {
    await followPrefix();
  } catch (error) {
    // An outage has outlasted the retention, so only a new snapshot is complete.
    if (!(error instanceof HistoryExpiredError)) throw error;
  }
}
