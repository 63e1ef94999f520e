import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { type TestContext, test } from "node:test";
import { Topology } from "#internal/generated/logkv/v1/logkv.js";
import { createTenantHasher, RoutingTable } from "#internal/routing/table.js";
import { REPOSITORY, waitUntil } from "./cluster.js";
import { ScriptedNode } from "./scripted-node.js";

const KEYS = Array.from({ length: 100 }, (_, index) => `key-${index}`);

/** Returns two nodes, and a client that has learned of both and prefers the first. */
async function startNodes(t: TestContext) {
  const [first, second] = [await ScriptedNode.start(t), await ScriptedNode.start(t)];
  const nodeUrls = [first.url, second.url];
  const routes = [{ nodeIndexes: [0], slowNodeIndexes: [1] }];
  first.topology = second.topology = Topology.create({ version: "1", nodeUrls, routes });
  const client = second.createClient();
  await waitUntil(() => client.get("key").then(() => first.requests.length), "gets are routed");
  return { first, second, client, nodeUrls };
}

test("the selection matches the scenarios of all clients", async () => {
  const text = readFileSync(`${REPOSITORY}/tests/fixtures/replica-selection.txt`, "utf8");
  const lines = text.split("\n").filter((line) => line && !line.startsWith("#"));
  const hashTenant = await createTenantHasher();
  assert(lines.length > 0);
  for (const line of lines) {
    const [tenant = "", zone = "", nodeZones = "", expected = ""] = line.split(/ +/);
    const names = [...nodeZones];
    const nodeUrls = names.map((_, index) => `http://node${index}:1`);
    const selectIndexes = (pattern: RegExp) =>
      names.flatMap((name, index) => (pattern.test(name) ? [index] : []));
    const indexes = {
      nodeIndexes: selectIndexes(/[^A-Z]/),
      slowNodeIndexes: selectIndexes(/[A-Z]/),
    };
    const topology = Topology.create({
      nodeUrls,
      nodes: names.map((name) => ({ zone: name.replace("-", "").toLowerCase() })),
      routes: [0n, 1n << 63n].map((firstHash) => ({ firstHash: `${firstHash}`, ...indexes })),
    });
    const placement = {
      topology,
      hashTenant,
      zone: zone.replace("-", ""),
      earlierUrls: new Set<string>(),
    };
    const [table, failedUrls] = [new RoutingTable(["http://seed:1"], placement), new Set<string>()];
    const isUsable = (url: string) => !failedUrls.has(url);
    const ranks = names.map((name) => `${/[A-Z]/.test(name)} ${name === zone && zone !== "-"}`);
    for (const index of expected) {
      const url = table.selectUrl(tenant, failedUrls);
      assert.equal(url, nodeUrls[Number(index)], line);
      // A hot tenant uses every available replica that is as preferred as that one.
      const peerUrls = nodeUrls.filter(
        (other, otherIndex) => isUsable(other) && ranks[otherIndex] === ranks[Number(index)],
      );
      const hotUrls = KEYS.map((key) => table.selectUrlByKey(tenant, key, isUsable));
      assert.deepEqual(new Set(hotUrls), new Set(peerUrls), line);
      failedUrls.add(url);
    }
  }
});

test("a client with an https endpoint uses no http node", async () => {
  const topology = Topology.create({ nodeUrls: ["http://node:1"], routes: [{ nodeIndexes: [0] }] });
  const placement = { topology, hashTenant: () => 0n, zone: "", earlierUrls: new Set<string>() };
  assert.deepEqual(new RoutingTable(["https://seed:1"], placement).urls, ["https://seed:1"]);
});

test("a write moves from a node that has left the topology", async (t) => {
  const { first, second, client } = await startNodes(t);
  first.createResponse = () => undefined;
  second.topology = Topology.create({
    version: "2",
    nodeUrls: [second.url],
    routes: [{ nodeIndexes: [0] }],
  });
  assert.equal((await client.put("key", "")).txid, 7);
  assert.deepEqual(second.requests.at(-1)?.put, first.requests.at(-1)?.put);
});

test("an unanswered read leaves a node that has become slow", async (t) => {
  const { first, second, client, nodeUrls } = await startNodes(t);
  first.createResponse = () => undefined;
  const routes = [{ nodeIndexes: [1], slowNodeIndexes: [0] }];
  first.topology = second.topology = Topology.create({ version: "2", nodeUrls, routes });
  await client.get("moved");
  assert.equal(second.requests.at(-1)?.get?.key, "moved");
});

test("callers that abort early still leave a silent node", async (t) => {
  const [silent, working] = [await ScriptedNode.start(t), await ScriptedNode.start(t)];
  const routes = [{ nodeIndexes: [0], slowNodeIndexes: [1] }];
  silent.topology = working.topology = Topology.create({
    nodeUrls: [silent.url, working.url],
    routes,
  });
  silent.handlers.Pipeline = (call) => {
    if (call.index === 0) silent.servePipeline(call);
    silent.createResponse = () => void call.stream.pause();
  };
  const client = working.createClient();
  const tryRead = () =>
    client.get("key", { signal: AbortSignal.timeout(50) }).then(
      () => true,
      () => false,
    );
  await waitUntil(async () => !(await tryRead()) && silent.requests.length, "a get is unanswered");
  await waitUntil(tryRead, "a get reaches the working node");
});

test("any number of first calls skip an endpoint that refuses them", async (t) => {
  const [refusing, working] = [await ScriptedNode.start(t), await ScriptedNode.start(t)];
  refusing.server.on("session", (session) => session.destroy());
  for (const endpoint of [
    [refusing.url, working.url],
    [working.url, refusing.url],
  ]) {
    const client = working.createClient({ endpoint });
    await Promise.all(Array.from({ length: 5000 }, () => client.get("key")));
  }
  assert.equal(working.requests.length, 10_000);
});
