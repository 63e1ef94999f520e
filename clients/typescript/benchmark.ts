/** Measures the gets of one process. It takes its cluster from the `LOGKV_*` variables. */

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { createHistogram } from "node:perf_hooks";
import { parseArgs } from "node:util";
import { Client } from "logkv";

const VALUE_BYTES = 100;
const KEYS = Array.from({ length: 1000 }, (_, index) => `users/${index}`);
const WARMUP_DURATION_MS = 2000;

const { values: options } = parseArgs({
  options: {
    callers: { type: "string", default: "256" },
    tenants: { type: "string", default: "100" },
    seconds: { type: "string", default: "10" },
  },
});

interface Tenant {
  client: Client;
  /** The values of all its keys. An object for each key would add cache misses to each get. */
  bytes: Buffer;
}

function getValue({ bytes }: Tenant, keyIndex: number): Buffer {
  return bytes.subarray(keyIndex * VALUE_BYTES, (keyIndex + 1) * VALUE_BYTES);
}

async function loadTenant(client: Client): Promise<Tenant> {
  const tenant = { client, bytes: randomBytes(KEYS.length * VALUE_BYTES) };
  await client.transact({
    puts: new Map(KEYS.map((key, index) => [key, getValue(tenant, index)])),
  });
  return tenant;
}

/** Checks each value. A tenth of the gets go to a thousandth of the keys. */
async function measureGets(tenants: Tenant[], durationMs: number): Promise<object> {
  const latenciesUs = createHistogram();
  const [startTime, startUsage] = [performance.now(), process.cpuUsage()];
  async function runCaller(): Promise<void> {
    for (let time = performance.now(); time < startTime + durationMs;) {
      const rowIndex = Math.floor(Math.random() ** 3 * tenants.length * KEYS.length);
      const tenant = tenants[Math.floor(rowIndex / KEYS.length)] as Tenant;
      const entry = await tenant.client.get(KEYS[rowIndex % KEYS.length] as string);
      assert(entry?.value.equals(getValue(tenant, rowIndex % KEYS.length)));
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
const clients = Array.from({ length: Number(options.tenants) }, (_, index) =>
  client.withTenant(`${client.tenant}-${index}`),
);
const tenants = await Promise.all(clients.map(loadTenant));
await measureGets(tenants, WARMUP_DURATION_MS);
console.log(JSON.stringify(await measureGets(tenants, Number(options.seconds) * 1000)));
