import assert from "node:assert/strict";
import { test } from "node:test";
import * as logkv from "logkv";
import { startCluster, waitUntil } from "./cluster.js";

const cluster = await startCluster("--compute-nodes=3");

test("a token is created, limited, listed and revoked", async (t) => {
  const admin = cluster.createClient(t);
  const token = await admin.createToken("write", {
    prefix: "users/",
    label: "web",
    ttlMs: 600_000,
  });
  const client = cluster.createClient(t, { tenant: admin.tenant, token });
  await client.put("users/1", "");
  await assert.rejects(client.put("other", ""), logkv.PermissionDeniedError);
  await assert.rejects(client.createToken("read"), logkv.PermissionDeniedError);
  const [transaction] = await (await admin.history()).toArray();
  const [summary] = await admin.listTokens({ tokenId: transaction?.writer });
  assert.deepEqual([summary?.label, summary?.scope, summary?.prefix], ["web", "write", "users/"]);
  await admin.revokeToken(token);
  const isRefused = (error: unknown) => error instanceof logkv.UnauthenticatedError;
  await waitUntil(() => client.get("users/2").catch(isRefused), "the token is refused");
});

test("a shorter retention needs a confirmation", async (t) => {
  const client = cluster.createClient(t);
  const hasRetention = async (expectedMs: number) =>
    (await client.getTenantRetention()).durationMs === expectedMs;
  const { durationMs } = await client.getTenantRetention();
  await assert.rejects(client.setTenantRetention(3_600_000), logkv.InvalidArgumentError);
  await client.setTenantRetention(3_600_000, { destroyHistory: true });
  await waitUntil(() => hasRetention(3_600_000), "the retention is the tenant's");
  await client.setTenantRetention(null);
  await waitUntil(() => hasRetention(durationMs), "the retention is the store's");
});

test("a deleted tenant has neither keys nor history", async (t) => {
  const client = cluster.createClient(t);
  const { txid } = await client.put("key", "");
  await assert.rejects(client.deleteTenant({ destroyHistory: false }), logkv.InvalidArgumentError);
  const deletion = await client.deleteTenant({ destroyHistory: true });
  assert.equal(await client.get("key"), undefined);
  const expected = { name: "HistoryExpiredError", retentionFloorTxid: deletion.txid };
  await assert.rejects(client.get("key", { asOf: txid }), expected);
});

test("a busy tenant is listed", async (t) => {
  const client = cluster.createClient(t);
  await waitUntil(async () => {
    await Promise.all(Array.from({ length: 200 }, () => client.get("key")));
    const rows = await client.listActiveTenants();
    return rows.some(({ tenant, readsPerS }) => tenant === client.tenant && readsPerS > 0);
  }, "the tenant is listed");
});

test("an unknown format is refused", async (t) => {
  await assert.rejects(cluster.createClient(t).upgradeFormat(1000), /1000/);
});

test("the fast log refuses a bucket that is named twice, and stays off", async (t) => {
  const client = cluster.createClient(t);
  await assert.rejects(client.enableFastLog(["s3://a", "s3://b", "s3://a"]), /bucket of s3:..a/);
  await client.disableFastLog();
  assert.equal(await client.getLogMode(), "standard");
});

test("a node is drained and undrained", async (t) => {
  const client = cluster.createClient(t);
  const url = await client.drainNode(cluster.urls[2] as string);
  const isComplete = (drain: logkv.NodeDrain) => drain.url === url && drain.isComplete;
  await waitUntil(
    async () => (await client.listDrains()).some(isComplete),
    "the drain is complete",
  );
  await client.undrainNode(url);
  await waitUntil(async () => (await client.listDrains()).length === 0, "the drain is cancelled");
});

test("the admin history names the operator of a change", async (t) => {
  const admin = cluster.createClient(t);
  const operator = cluster.createClient(t, {
    token: await admin.createToken("admin", { label: "on-call" }),
  });
  const { txid } = await operator.put("key", "");
  await operator.setTenantRetention(3_600_000, { destroyHistory: true });
  const events = await admin.listAdminEvents({ after: txid });
  assert.deepEqual(
    events.map((event) => [event.writerLabel, event.action, event.tenant, event.new]),
    [["on-call", "set_tenant_retention", operator.tenant, { retention_ms: 3_600_000 }]],
  );
});

test("usage counts a tenant's writes, and its quota refuses only further puts", async (t) => {
  const client = cluster.createClient(t);
  const { txid } = await client.put("key", Buffer.alloc(10_000));
  const getUsage = (allTenants: boolean) => client.getUsage({ fromTime: "-2h", allTenants });
  await waitUntil(async () => (await getUsage(false)).countedTxid >= txid, "the write is counted");
  for (const { tenants } of [await getUsage(false), await getUsage(true)]) {
    const row = tenants.find(({ tenant }) => tenant === client.tenant);
    assert.deepEqual([row?.writeCount, row?.writtenBytes], [1, 10_003]);
  }
  await client.setTenantLimits({ storageBytes: 1000 });
  const isRefused = (error: unknown) => error instanceof logkv.QuotaExceededError;
  await waitUntil(() => client.put("other", "").then(() => false, isRefused), "the quota applies");
  await client.delete("key");
});

test("a change of limits keeps the others", async (t) => {
  const client = cluster.createClient(t);
  await client.setTenantLimits({ writesPerS: 5, watchCount: 7 });
  await client.setTenantLimits({ writesPerS: null, readsPerS: 0 });
  await waitUntil(async () => (await client.getTenantLimits()).readsPerS === 0, "it has changed");
  const expected = { writesPerS: null, readsPerS: 0, watchCount: 7, storageBytes: null };
  assert.deepEqual(await client.getTenantLimits(), expected);
});
