import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import * as logkv from "logkv";
import { readItems, startCluster, waitUntil } from "./cluster.js";

const cluster = await startCluster();

function listTxids(items: Iterable<{ txid: number }>): number[] {
  return Array.from(items, ({ txid }) => txid);
}

async function listKeys(stream: Promise<logkv.Stream<{ key: string }>>): Promise<string[]> {
  return (await (await stream).toArray()).map(({ key }) => key);
}

/** Returns the txids in their order. */
async function writeLargeValues(client: logkv.Client, valueCount: number): Promise<number[]> {
  const keys = Array.from({ length: valueCount }, (_, index) => `large/${index}`);
  const commits = await client.putMany(new Map(keys.map((key) => [key, randomBytes(256 << 10)])));
  return listTxids(commits.values()).sort((left, right) => left - right);
}

test("a scan keeps its snapshot across pages", async (t) => {
  const client = cluster.createClient(t);
  await client.transact({ puts: { a: "", b: "", c: "", d: "" } });
  const scan = await client.scan("", { pageSize: 1 });
  const { txid } = await client.transact({ puts: { e: "" }, deletes: ["c"] });
  assert.deepEqual(await listKeys(Promise.resolve(scan)), ["a", "b", "c", "d"]);
  assert(scan.isFinished && scan.txid < txid);
});

test("a scan has bounds, a direction and prefixes", async (t) => {
  const client = cluster.createClient(t);
  await client.transact({ puts: { "a/1": "x", "a/2": "x", "b/1": "x", "c/1": "x" } });
  const bounds = { startAfter: "a/1", endBefore: "c/1", pageSize: 1 };
  assert.deepEqual(await listKeys(client.scan("", { ...bounds, reverse: true })), ["b/1", "a/2"]);
  assert.equal((await (await client.scan("b", { keysOnly: true })).next()).value?.value.length, 0);
  assert.deepEqual(await (await client.listPrefixes()).toArray(), ["a/", "b/", "c/"]);
});

test("the pages of an aggregate add up exactly", async (t) => {
  const client = cluster.createClient(t);
  // A page sums 32 MiB of values.
  const padding = " ".repeat(1_000_000);
  const totals = ["-0.75", ...Array(38).fill(String(2n ** 63n)), "25e-2", "null"];
  const values = totals.map((total) => `{"total": ${total}}${padding}`);
  await client.putMany(new Map(values.map((value, index) => [`a/${100 + index}`, value])));
  const { txid } = await client.put("b", "-2.5");
  const sizeBytes = values.reduce((size, value) => size + 5 + value.length, 0);
  const count = { readTxid: txid, count: 41, sizeBytes, sum: undefined, skippedCount: 0 };
  assert.deepEqual(await client.aggregate("a/", { asOf: txid }), count);
  assert.deepEqual(await client.aggregate("a/", { asOf: txid, sum: "/total" }), {
    ...count,
    sum: `${38n * 2n ** 63n - 1n}.5`,
    skippedCount: 1,
  });
  assert.equal((await client.aggregate("", { sum: "" })).sum, "-2.5");
  assert.equal((await client.aggregate("", { sum: "/absent" })).sum, "0");
  await assert.rejects(client.aggregate("", { sum: "total" }), /sum is "total"/);
});

test("a history in reverse follows its pages up to its limit", async (t) => {
  const client = cluster.createClient(t);
  const txids = (await writeLargeValues(client, 10)).reverse();
  const readTxids = async (options: logkv.HistoryOptions) =>
    listTxids(await (await client.history({ reverse: true, ...options })).toArray());
  assert.deepEqual(await readTxids({}), txids);
  assert.deepEqual(await readTxids({ prefix: "large/", limit: 6 }), txids.slice(0, 6));
  assert.deepEqual(await readTxids({ after: txids[8], through: txids[1] }), txids.slice(1, 8));
  await assert.rejects(readTxids({ limit: 0 }), /limit/);
  await assert.rejects(client.history({ limit: 1 }), /limit/);
});

test("a diff has both versions", async (t) => {
  const client = cluster.createClient(t);
  const first = await client.transact({ puts: { deleted: "1", same: "1" } });
  const second = await client.transact({ puts: { added: "2" }, deletes: ["deleted"] });
  const diff = await client.diff("", { old: first.txid, new: second.txid, pageSize: 1 });
  assert.deepEqual(await diff.toArray(), [
    {
      key: "added",
      old: undefined,
      new: { key: "added", value: Buffer.from("2"), txid: second.txid },
    },
    {
      key: "deleted",
      old: { key: "deleted", value: Buffer.from("1"), txid: first.txid },
      new: undefined,
    },
  ]);
});

for (const method of ["watch", "history"] as const) {
  test(`continuing from the txid of a ${method} repeats and skips nothing`, async (t) => {
    const client = cluster.createClient(t);
    const commits = [
      await client.put("a", ""),
      await client.put("b", ""),
      await client.put("c", ""),
    ];
    let after = 0;
    for (const { txid } of commits) {
      const stream = await client[method]({ after });
      assert.equal(stream.txid, after);
      for await (const transaction of stream) {
        assert.equal(transaction.txid, txid);
        break;
      }
      assert(stream.isFinished);
      after = stream.txid;
    }
  });

  test(`a ${method} that is refused at its start continues from its start`, async (t) => {
    const client = cluster.createClient(t, { token: "invalid" });
    const refusals = [5, "-1h"].map((after) =>
      assert.rejects(client[method]({ after }), { code: "unauthenticated", resumeTxid: after }),
    );
    await Promise.all(refusals);
  });
}

test("snapshotThenFollow misses nothing", async (t) => {
  const client = cluster.createClient(t);
  await client.put("users/1", "");
  const { entries, watch } = await client.snapshotThenFollow("users/");
  await client.put("other", "");
  const { txid } = await client.put("users/2", "");
  assert.deepEqual([...entries.keys()], ["users/1"]);
  assert.deepEqual(listTxids(await readItems(watch, 1)), [txid]);
});

test("a read that times out loses nothing", async (t) => {
  const client = cluster.createClient(t);
  const watch = await client.watch({ key: "key" });
  assert.deepEqual(await watch.readBatch({ timeoutMs: 1 }), []);
  const { txid } = await client.put("key", "");
  await client.put("key-2", "");
  assert(watch.txid < txid);
  assert.deepEqual(listTxids(await readItems(watch, 1)), [txid]);
});

test("an unread watch delays no other, and loses nothing", async (t) => {
  const client = cluster.createClient(t);
  const [unread, read] = [await client.watch(), await client.watch()];
  const txids = await writeLargeValues(client, 40);
  assert.deepEqual(listTxids(await readItems(read, txids.length)), txids);
  assert.deepEqual(listTxids(await readItems(unread, txids.length)), txids);
});

test("a replay that is read slowly keeps its range", async (t) => {
  const client = cluster.createClient(t);
  const txids = await writeLargeValues(client, 80);
  const replay = await client.history();
  await client.put("later", "");
  await sleep(1000);
  assert.deepEqual(listTxids(await replay.toArray()), txids);
});

test("watches that share an update do not share its buffers", async (t) => {
  const client = cluster.createClient(t);
  const watches = await Promise.all(Array.from({ length: 5000 }, () => client.watch()));
  await client.put("key", "value");
  for (const watch of watches) {
    const value = (await watch.next()).value?.changes[0]?.value;
    assert.equal(`${value}`, "value");
    value?.fill(0);
  }
});

test("closing or aborting a watch ends its reader and releases it on the node", async (t) => {
  const client = cluster.createClient(t);
  async function countWatches(): Promise<number> {
    const status = (await cluster.sendRequest("GET", "/v1/status")) as {
      nodes: { watch_count: number }[];
    };
    return status.nodes.reduce((sum, node) => sum + node.watch_count, 0);
  }
  const controller = new AbortController();
  const [closed, aborted] = [
    await client.watch(),
    await client.watch({ signal: controller.signal }),
  ];
  await client.watch();
  await waitUntil(async () => (await countWatches()) === 3, "3 watches are open");
  const [closedRead, abortedRead] = [closed.next(), aborted.next()];
  closed.close();
  controller.abort();
  await assert.rejects(abortedRead, { name: "AbortError" });
  assert.equal((await closedRead).done, true);
  await waitUntil(async () => (await countWatches()) === 1, "1 watch is open");
});

test("a revoked token ends a watch with its resume txid", async (t) => {
  const admin = cluster.createClient(t);
  const client = cluster.createClient(t, {
    tenant: admin.tenant,
    token: await admin.createToken("read"),
  });
  const watch = await client.watch();
  await admin.revokeTenantTokens();
  await assert.rejects(
    watch.next(),
    (error) => error instanceof logkv.UnauthenticatedError && error.resumeTxid === watch.txid,
  );
});

test("the feed of all tenants resumes an unread partition, and has deletions", async (t) => {
  const [first, second] = [cluster.createClient(t), cluster.createClient(t)];
  const feeds = await Promise.all(["0/2", "1/2"].map((partition) => first.changes({ partition })));
  const after = Math.max(...listTxids(feeds));
  const txids = [...(await writeLargeValues(first, 48)), (await second.put("key", "")).txid];
  const items: logkv.FeedTransaction[] = [];
  for (const feed of feeds) {
    while (feed.txid < Math.max(...txids)) items.push(...(await feed.readBatch()));
    feed.close();
  }
  assert.deepEqual(
    listTxids(items).sort((left, right) => left - right),
    txids,
  );
  const { txid: through } = await first.deleteTenant({ destroyHistory: true });
  const events = await (await first.changes({ after, through })).toArray();
  assert.deepEqual(
    events.map(({ tenant, isTenantDeletion, isExpired }) => [tenant, isTenantDeletion, isExpired]),
    [
      [second.tenant, false, false],
      [first.tenant, true, false],
    ],
  );
  await assert.rejects(first.changes({ partition: "2/2" }), logkv.InvalidArgumentError);
});

test("a digest covers a history of many batches, and equals that of HTTP", async (t) => {
  const client = cluster.createClient(t);
  const through = Math.max(...(await writeLargeValues(client, 8)));
  const digest = await client.digest({ prefix: "large/", through });
  const path = `/v1/tenants/${client.tenant}/digest?prefix=large/&through=${through}`;
  const expected = (await cluster.sendRequest("GET", path)) as logkv.Digest;
  assert.deepEqual([digest.transactionCount, digest.signature], [8, expected.signature]);
  assert.equal((await client.listPublicKeys())[0]?.keyId, digest.keyId);
});
