import assert from "node:assert/strict";
import { test } from "node:test";
import * as logkv from "logkv";
import { ErrorCode } from "#internal/generated/logkv/v1/logkv.js";
import { waitUntil } from "./cluster.js";
import { ScriptedNode } from "./scripted-node.js";

const UNKNOWN_OUTCOME = { error: { code: ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN } };
const EXPIRED_ID = { error: { code: ErrorCode.ERROR_CODE_REQUEST_ID_EXPIRED } };
const THROTTLED = { error: { code: ErrorCode.ERROR_CODE_THROTTLED } };
const COMMIT = { write: { txid: 7 } };

function scriptResponses(node: ScriptedNode, ...responses: object[]): void {
  node.createResponse = () => responses.shift();
}

function countRequestIds(node: ScriptedNode): number {
  return new Set(node.requests.map(({ put }) => put?.requestId.toString("hex"))).size;
}

test("a retry repeats the request ID", async (t) => {
  const node = await ScriptedNode.start(t);
  scriptResponses(node, UNKNOWN_OUTCOME, THROTTLED, COMMIT);
  assert.equal((await node.createClient().put("key", "")).txid, 7);
  assert.deepEqual([node.requests.length, countRequestIds(node)], [3, 1]);
});

test("an ID that every attempt has refused is replaced", async (t) => {
  const node = await ScriptedNode.start(t);
  scriptResponses(node, EXPIRED_ID, COMMIT);
  await node.createClient().put("key", "");
  assert.equal(countRequestIds(node), 2);
});

test("an expired ID that may be applied is not replaced", async (t) => {
  const node = await ScriptedNode.start(t);
  const client = node.createClient();
  scriptResponses(node, UNKNOWN_OUTCOME, EXPIRED_ID);
  await assert.rejects(client.put("key", ""), logkv.OutcomeUnknownError);
  scriptResponses(node, { error: { ...EXPIRED_ID.error, txid: 5 } });
  await assert.rejects(client.put("key", ""), { code: "request_id_expired", txid: 5 });
});

test("a write that is unanswered at the client's close may be applied", async (t) => {
  const node = await ScriptedNode.start(t);
  scriptResponses(node);
  const client = node.createClient();
  const write = client.put("key", "");
  await waitUntil(() => node.requests.length > 0, "the write has arrived");
  client.close();
  await assert.rejects(write, logkv.OutcomeUnknownError);
});

test("the budget limits the calls that retry an overloaded node", async (t) => {
  const node = await ScriptedNode.start(t);
  node.createResponse = () => THROTTLED;
  const client = node.createClient();
  let failureCount = 0;
  const reads = Array.from({ length: 3000 }, () => client.get("key").catch(() => failureCount++));
  await waitUntil(() => failureCount >= 3000 - 1024, "the calls beyond the budget have failed");
  node.createResponse = () => ({ get: {} });
  await Promise.all(reads);
  assert.equal(failureCount, 3000 - 1024);
});

test("a refused batch is not sent again whole", async (t) => {
  const node = await ScriptedNode.start(t);
  node.createResponse = () => (node.requests.length <= 1048 ? THROTTLED : COMMIT);
  const values = new Map(Array.from({ length: 1000 }, (_, index) => [`${index}`, ""]));
  assert.equal((await node.createClient().putMany(values)).size, 1000);
  assert.equal(node.requests.length, 2048);
});

test("a refusal by an overloaded disk is not retried", async (t) => {
  const node = await ScriptedNode.start(t);
  scriptResponses(node, { error: { ...THROTTLED.error, uncached: true, overloaded: true } });
  await assert.rejects(node.createClient().get("key"), { code: "throttled", overloaded: true });
});

test("an abort ends the wait for a response and for a retry", async (t) => {
  const node = await ScriptedNode.start(t);
  scriptResponses(node, { error: { ...THROTTLED.error, retryAfterMs: 10 ** 9 } });
  const client = node.createClient({ timeoutMs: Number.POSITIVE_INFINITY });
  const controller = new AbortController();
  const reads = ["a", "b"].map((key) => client.get(key, { signal: controller.signal }));
  await waitUntil(() => node.requests.length === 2, "the reads have arrived");
  controller.abort();
  await Promise.all(reads.map((read) => assert.rejects(read, { name: "AbortError" })));
});
