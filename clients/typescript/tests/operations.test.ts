import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";
import * as logkv from "logkv";
import { readItems, startCluster } from "./cluster.js";

const cluster = await startCluster();

test("a get returns the version at each kind of point", async (t) => {
  const client = cluster.createClient(t);
  const first = await client.put("key", "first");
  const expected = { key: "key", value: Buffer.from("first"), txid: first.txid };
  assert.deepEqual(await client.get("key"), expected);
  while ((await client.put("other", "")).commitTime <= first.commitTime);
  await client.delete("key");
  assert.equal(await client.get("key"), undefined);
  for (const asOf of [first.txid, first.commitTime, first.commitTime.toISOString()]) {
    assert.deepEqual(await client.get("key", { asOf }), expected);
  }
  assert.equal(await client.get("key", { asOf: 0 }), undefined);
});

test("keys and values are exact bytes", async (t) => {
  const client = cluster.createClient(t);
  const keys = ["__proto__", "e\u0301", "\u00e9", `\ufeff${"k".repeat(40)}`, "\u{1f600}"];
  const values = new Map(keys.map((key, index) => [key, randomBytes(index * 1000)]));
  await client.transact({ puts: values });
  const entries = await (await client.scan()).toArray();
  assert.deepEqual(
    entries.map(({ key, value }) => [key, value]),
    [...values],
  );
  assert.deepEqual([...(await client.getMany(keys)).values()], entries);
  assert.deepEqual((await client.get("__proto__"))?.value, Buffer.alloc(0));
});

test("a write takes its value at the call, from any view", async (t) => {
  const client = cluster.createClient(t);
  const bytes = Uint8Array.of(1, 2, 3, 4);
  const write = client.put("key", bytes.subarray(1, 3));
  bytes.fill(0);
  await write;
  assert.deepEqual((await client.get("key"))?.value, Buffer.of(2, 3));
});

test("a failed condition names the version and applies nothing", async (t) => {
  const client = cluster.createClient(t);
  const { txid } = await client.put("key", "first", { ifTxid: 0 });
  const expected = { name: "ConditionFailedError", code: "condition_failed", key: "key", txid };
  await assert.rejects(client.put("key", "second", { ifTxid: 0 }), expected);
  await assert.rejects(client.delete("key", { ifTxid: 0 }), expected);
  await assert.rejects(client.transact({ puts: { other: "" }, conditions: { key: 0 } }), expected);
  assert.equal((await (await client.history()).toArray()).length, 1);
  await client.delete("key", { ifTxid: txid });
});

test("a prefix condition fails after a change under its prefix", async (t) => {
  const client = cluster.createClient(t);
  const { txid } = await client.put("seats/1", "");
  const booking = { puts: { "seats/2": "" }, unchangedSince: { "seats/": txid } };
  await client.transact(booking);
  await assert.rejects(client.transact(booking), logkv.ConditionFailedError);
});

test("an add is exact over 64 bits and keeps its bounds", async (t) => {
  const client = cluster.createClient(t);
  assert.equal(await client.add("large", 2n ** 63n - 2n), 2n ** 63n - 2n);
  assert.equal(await client.add("large"), 2n ** 63n - 1n);
  await assert.rejects(client.add("stock", -1, { min: 0 }), logkv.ConditionFailedError);
  const { results } = await client.transact({ adds: { a: -5, b: { delta: 0, max: 0 } } });
  assert.deepEqual(Object.fromEntries(results), { a: -5n, b: 0n });
});

test("a key with a time to live is deleted", async (t) => {
  const client = cluster.createClient(t);
  const watch = await client.watch();
  await client.transact({ puts: { brief: "", permanent: "" }, ttlMs: { brief: 99.5 } });
  const changes = (await readItems(watch, 2)).flatMap((transaction) => transaction.changes);
  assert.deepEqual(changes, [
    { key: "brief", value: Buffer.alloc(0), ttlMs: 100 },
    { key: "permanent", value: Buffer.alloc(0), ttlMs: undefined },
    { key: "brief", value: undefined, ttlMs: undefined },
  ]);
});

test("a repeated request ID is applied once", async (t) => {
  const client = cluster.createClient(t);
  const commit = await client.put("key", "value");
  const [transaction] = await (await client.history()).toArray();
  assert.deepEqual(await client.put("key", "value", { requestId: transaction?.requestId }), commit);
});

test("getMany reads one snapshot beyond the limits of a batch get", async (t) => {
  const client = cluster.createClient(t);
  const keys = Array.from({ length: 2500 }, (_, index) => `key-${index}`);
  await client.putMany(
    new Map(keys.map((key, index) => [key, Buffer.alloc(index < 8 ? 1 << 20 : 1)])),
  );
  let isReading = true;
  async function writePairs(): Promise<void> {
    while (isReading) await client.transact({ adds: { first: 1, last: 1 } });
  }
  await client.transact({ adds: { first: 1, last: 1 } });
  const writer = writePairs();
  const entries = await client.getMany(["first", ...keys, "absent", "last"]);
  isReading = false;
  await writer;
  assert.deepEqual([...entries.keys()], ["first", ...keys, "last"]);
  assert.equal(entries.get("first")?.txid, entries.get("last")?.txid);
  assert.equal((await client.getMany([])).size, 0);
});

test("putMany reports the outcome of each key", async (t) => {
  const client = cluster.createClient(t);
  const error = await client.putMany({ valid: "", large: Buffer.alloc(2 << 20) }).catch((e) => e);
  assert(error instanceof logkv.PartialWriteError);
  assert.deepEqual([...error.commits.keys()], ["valid"]);
  assert(error.errors.get("large") instanceof logkv.TooLargeError);
});

test("throttled writes are retried", async (t) => {
  const client = cluster.createClient(t);
  await client.setTenantLimits({ writesPerS: 20 });
  await client.putMany(new Map(Array.from({ length: 60 }, (_, index) => [`${index}`, ""])));
  assert.equal((await (await client.history()).toArray()).length, 60);
});

test("an oversized request fails alone", async (t) => {
  const client = cluster.createClient(t);
  const deletes = Array.from({ length: 300_000 }, (_, index) => `${index}`);
  await Promise.all([
    client.put("key", "value"),
    assert.rejects(client.put("key", Buffer.alloc(9 << 20)), logkv.TooLargeError),
    assert.rejects(client.get("k".repeat(9 << 20)), logkv.TooLargeError),
    assert.rejects(client.transact({ deletes }), logkv.TooLargeError),
    assert.rejects(client.watch({ prefix: "k".repeat(9 << 20) }), logkv.TooLargeError),
  ]);
});

test("each refusal has its class and its details", async (t) => {
  const client = cluster.createClient(t);
  const { txid } = await client.put("key", "");
  await assert.rejects(client.get(""), logkv.InvalidArgumentError);
  await assert.rejects(client.withTenant("Not Valid").get("key"), logkv.InvalidArgumentError);
  await assert.rejects(
    client.get("key", { asOf: Number.MAX_SAFE_INTEGER }),
    (error) => error instanceof logkv.FutureTxidError && error.committedTxid >= txid,
  );
  await assert.rejects(
    cluster.createClient(t, { token: "invalid" }).put("key", ""),
    logkv.UnauthenticatedError,
  );
});

test("concurrent gets of many tenants receive their own values", async (t) => {
  const client = cluster.createClient(t);
  const tenants = Array.from({ length: 20 }, (_, index) =>
    client.withTenant(`${client.tenant}-${index}`),
  );
  await Promise.all(tenants.map((tenant) => tenant.put("key", tenant.tenant)));
  const { signal } = new AbortController();
  const readers = Array.from({ length: 500 }, () => tenants).flat();
  const entries = await Promise.all(readers.map((tenant) => tenant.get("key", { signal })));
  assert.deepEqual(
    entries.map((entry) => `${entry?.value}`),
    readers.map(({ tenant }) => tenant),
  );
});

test("an aborted call is not sent", async (t) => {
  const client = cluster.createClient(t);
  const reason = new Error("reason");
  await assert.rejects(client.put("key", "", { signal: AbortSignal.abort(reason) }), reason);
  const controller = new AbortController();
  const write = client.put("key", "", { signal: controller.signal });
  controller.abort(reason);
  await assert.rejects(write, reason);
  await client.put("key", "", { ifTxid: 0 });
});

test("closing a client fails its calls and streams", async (t) => {
  const client = cluster.createClient(t);
  const watch = await client.watch();
  const calls = [watch.next(), client.get("key"), client.listTokens()];
  client.close();
  calls.push(client.withTenant("other").get("key"));
  await Promise.all(calls.map((call) => assert.rejects(call, logkv.ClientClosedError)));
});
