/** The client neither ends its process, nor keeps it running. */

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import net from "node:net";
import { describe, test } from "node:test";
import { promisify } from "node:util";
import * as v1 from "#internal/generated/logkv/v1/logkv.js";
import { TIMEOUT_MS } from "./cluster.js";
import { ScriptedNode } from "./scripted-node.js";

/** Returns the output of a program that has `client`, and must end without closing that. */
async function runProgram(endpoint: string, source: string): Promise<string> {
  const options = { endpoint, token: "token", tenant: "acme", timeoutMs: TIMEOUT_MS };
  const program = `import { Client } from ${JSON.stringify(import.meta.resolve("logkv"))};
    const client = new Client(${JSON.stringify(options)});
    ${source}`;
  const command = ["--input-type=module", "--eval", program];
  // An unused connection closes after 60 s, which must not end the process in time.
  return (await promisify(execFile)(process.execPath, command, { timeout: 45_000 })).stdout;
}

function scriptIdleWatches(node: ScriptedNode): void {
  node.handlers.MultiplexWatches = (call) =>
    call.receiveMessages(v1.WatchCommandBatch, ({ commands }) => {
      const updates = commands.map(({ watchId }) => ({ watchId, batch: { resumeTxid: 1 } }));
      call.sendMessage(v1.WatchUpdateBatch, v1.WatchUpdateBatch.create({ updates }));
    });
}

describe("a process", { concurrency: true }, () => {
  test("ends after a read of a watch has timed out", async (t) => {
    const node = await ScriptedNode.start(t);
    scriptIdleWatches(node);
    const source = "console.log(await (await client.watch()).readBatch({ timeoutMs: 10 }));";
    assert.equal(await runProgram(node.url, source), "[]\n");
  });

  test("ends after a connection to the second address of a name", async (t) => {
    const node = await ScriptedNode.start(t);
    const source = `import dns from "node:dns";
      dns.promises.lookup = async () => ["127.0.0.2", "127.0.0.1"].map((address) => ({ address, family: 4 }));
      console.log((await client.put("key", "")).txid);`;
    assert.equal(await runProgram(node.url.replace("127.0.0.1", "localhost"), source), "7\n");
  });

  test("works without WebAssembly", async (t) => {
    const node = await ScriptedNode.start(t);
    scriptIdleWatches(node);
    node.topology = v1.Topology.create({ nodeUrls: [node.url], routes: [{ nodeIndexes: [0] }] });
    // A watch starts after the first fetch of the topology.
    const source = `delete globalThis.WebAssembly;
      console.log((await client.watch()).txid);`;
    assert.equal(await runProgram(node.url, source), "1\n");
  });
});

test("the authority of an IPv6 address has its brackets", async (t) => {
  const node = await ScriptedNode.start(t);
  const authorities = new Set<unknown>();
  node.server.on("stream", (_, headers) => authorities.add(headers[":authority"]));
  // The socket goes to the node's IPv4 address, since a host may lack IPv6.
  const { connect } = net;
  t.mock.method(net, "connect", (options: net.TcpNetConnectOpts) =>
    connect({ ...options, host: "127.0.0.1" }),
  );
  const endpoint = node.url.replace("127.0.0.1", "[::1]");
  await node.createClient({ endpoint }).put("key", "");
  assert.deepEqual([...authorities], [endpoint.replace("http://", "")]);
});
