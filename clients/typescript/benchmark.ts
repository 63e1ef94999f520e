/** Measures the gets of one process. It takes its cluster from the `LOGKV_*` variables. */

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { createHistogram } from "node:perf_hooks";
import { parseArgs } from "node:util";
import { Client } from "logkv";

const VALUE_BYTES = 100;
const KEYS_PER_TENANT = 1000;
const WARMUP_DURATION_MS = 2000;

const { values: options } = parseArgs({
  options: {
    callers: { type: "string", default: "256" },
    tenants: { type: "string", default: "100" },
    seconds: { type: "string", default: "10" },
  },
});

interface Row {
  client: Client;
  key: string;
  value: Buffer;
}

async function loadTenant(client: Client): Promise<Row[]> {
  const bytes = randomBytes(KEYS_PER_TENANT * VALUE_BYTES);
  const rows = Array.from({ length: KEYS_PER_TENANT }, (_, index) => ({
    client,
    key: `users/${index}`,
    value: bytes.subarray(index * VALUE_BYTES, (index + 1) * VALUE_BYTES),
  }));
  await client.transact({ puts: new Map(rows.map(({ key, value }) => [key, value])) });
  return rows;
}

/** Checks each value. A tenth of the gets go to a thousandth of the keys. */
async function measureGets(rows: Row[], durationMs: number): Promise<object> {
  const latenciesUs = createHistogram();
  const [startTime, startUsage] = [performance.now(), process.cpuUsage()];
  async function runCaller(): Promise<void> {
    for (let time = performance.now(); time < startTime + durationMs;) {
      const { client, key, value } = rows[Math.floor(Math.random() ** 3 * rows.length)] as Row;
      assert((await client.get(key))?.value.equals(value));
      const endTime = performance.now();
      latenciesUs.record(Math.ceil((endTime - time) * 1000));
      time = endTime;
    }
  }
  await Promise.all(Array.from({ length: Number(options.callers) }, runCaller));
  const { user, system } = process.cpuUsage(startUsage);
  return {
    getsPerS: Math.round((latenciesUs.count * 1000) / (performance.now() - startTime)),
    p50Us: latenciesUs.percentile(50),
    p99Us: latenciesUs.percentile(99),
    cpuUsPerGet: Number(((user + system) / latenciesUs.count).toFixed(2)),
  };
}

const client = new Client({ tenant: `benchmark-${randomBytes(4).toString("hex")}` });
const tenants = Array.from({ length: Number(options.tenants) }, (_, index) =>
  client.withTenant(`${client.tenant}-${index}`),
);
const rows = (await Promise.all(tenants.map(loadTenant))).flat();
await measureGets(rows, WARMUP_DURATION_MS);
console.log(JSON.stringify(await measureGets(rows, Number(options.seconds) * 1000)));
