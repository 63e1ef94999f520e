import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { ErrorCode, Request, Topology } from "#internal/generated/logkv/v1/logkv.js";
import {
  createReplica,
  getFirstKey,
  HotTenants,
  selectUrlByKey,
} from "#internal/routing/balancing.js";
import { waitUntil } from "./cluster.js";
import { ScriptedNode } from "./scripted-node.js";

const KEYS = Array.from({ length: 3000 }, (_, index) => `key-${index}`);
const DISK_REFUSAL = {
  code: ErrorCode.ERROR_CODE_THROTTLED,
  uncached: true,
  isDiskBusy: true,
  overloaded: true,
};

/** Returns a client, the tenant's own replica and the other one. */
async function startReplicas(t: TestContext) {
  const [own, other] = [await ScriptedNode.start(t), await ScriptedNode.start(t)];
  const [nodeUrls, routes] = [[own.url, other.url], [{ nodeIndexes: [0, 1] }]];
  own.topology = other.topology = Topology.create({ version: "1", nodeUrls, routes });
  // The hash of this tenant is in the first half of the shard.
  const client = other.createClient({ tenant: "fleet" });
  await waitUntil(() => client.get("key").then(() => own.requests.length), "gets are routed");
  own.requests.length = other.requests.length = 0;
  return { client, own, other };
}

function listKeys(node: ScriptedNode): string[] {
  return node.requests.flatMap(({ get }) => get?.key ?? []);
}

test("a tenant is hot from a high rate down to half of it", () => {
  const tenants = new HotTenants(0);
  const states = [400, 600, 300, 200].map((readCount, index) => {
    assert(!KEYS.some((key) => tenants.countRead(key, index * 100)));
    for (let count = 0; count < readCount; count++) tenants.countRead("acme", index * 100);
    return tenants.countRead("acme", (index + 1) * 100);
  });
  assert.deepEqual(states, [false, true, true, false]);
});

test("keys are divided evenly, and only those of a failed replica move", () => {
  const urls = [1, 2, 3].map((port) => `http://node:${port}`);
  const selectUrls = (failedUrl?: string) =>
    KEYS.map((key) => selectUrlByKey([urls.map(createReplica)], key, (url) => url !== failedUrl));
  const selectedUrls = selectUrls();
  for (const url of urls) {
    const keyCount = selectedUrls.filter((other) => other === url).length;
    assert(keyCount > 850 && keyCount < 1150, `${url} has ${keyCount} keys`);
  }
  for (const [index, url] of selectUrls(urls[2]).entries()) {
    assert(url && url !== urls[2] && [url, urls[2]].includes(selectedUrls[index]));
  }
});

test("only gets and first pages are divided", () => {
  const requests = [
    { get: { key: "a" } },
    { batchGet: { keys: ["b", "a"] } },
    { scan: { prefix: "a" } },
    { scan: { prefix: "a", startAfter: "ab" } },
    { scan: { cursor: "a" } },
    { diff: { prefix: "a" } },
    { put: { key: "a" } },
  ];
  const keys = requests.map((request) => getFirstKey(Request.create(request)));
  assert.deepEqual(keys, ["a", "b", "a", "ab", undefined, undefined, undefined]);
});

for (const isHot of [false, true]) {
  test(`only the reads of a hot tenant use both replicas, with isHot ${isHot}`, async (t) => {
    const { client, own, other } = await startReplicas(t);
    t.mock.method(HotTenants.prototype, "countRead", () => isHot);
    const keys = KEYS.slice(0, 40);
    await Promise.all(
      keys.flatMap((key) => [client.get(key), client.get(key), client.put(key, "")]),
    );
    const [ownKeys, otherKeys] = [new Set(listKeys(own)), new Set(listKeys(other))];
    assert.equal(ownKeys.size + otherKeys.size, keys.length);
    assert.deepEqual([ownKeys.size > 0, otherKeys.size > 0], [true, isHot]);
    assert(other.requests.every(({ get }) => get));
  });
}

test("a read that a disk refuses moves once, and not to a busy disk", async (t) => {
  const { client, own, other } = await startReplicas(t);
  const now = performance.now();
  t.mock.method(performance, "now", () => now);
  own.createResponse = () => ({ error: DISK_REFUSAL });
  assert.equal(await client.get("a"), undefined);
  other.createResponse = own.createResponse;
  for (const key of "bc") await assert.rejects(client.get(key), { isDiskBusy: true });
  assert.deepEqual([listKeys(own).join(""), listKeys(other).join("")], ["abc", "ab"]);
});
