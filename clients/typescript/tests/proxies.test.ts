/** The client behind a proxy that sends each call or connection to another node. */

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import * as logkv from "logkv";
import * as admin from "#internal/generated/logkv/v1/admin.js";
import * as v1 from "#internal/generated/logkv/v1/logkv.js";
import { encodeMessage, frameMessage } from "#internal/transport/wire.js";
import { type ScriptedCall, ScriptedNode } from "./scripted-node.js";

const START = v1.ChangeBatch.create({ resumeTxid: 1, throughTxid: 2 });
const CHANGE = v1.ChangeBatch.create({
  transactions: [{ txid: 2 }],
  resumeTxid: 2,
  throughTxid: 2,
});
const FAULTS = ["is silent at once", "is silent later", "ends without trailers"] as const;

function scriptStreams(node: ScriptedNode, fault: (typeof FAULTS)[number]): void {
  function serveStream(call: ScriptedCall, sendBatch: (batch: v1.ChangeBatch) => void): void {
    if (call.index > 0 || fault !== "is silent at once") sendBatch(START);
    if (call.index > 0) sendBatch(CHANGE);
    else if (fault === "ends without trailers") call.stream.end();
  }
  node.handlers.History = (call) =>
    serveStream(call, (batch) => call.sendMessage(v1.ChangeBatch, batch));
  node.handlers.MultiplexWatches = (call) =>
    call.receiveMessages(v1.WatchCommandBatch, ({ commands }) =>
      serveStream(call, (batch) => {
        const updates = commands.map(({ watchId }) => ({ watchId, batch }));
        call.sendMessage(v1.WatchUpdateBatch, v1.WatchUpdateBatch.create({ updates }));
      }),
    );
}

/** The first pipeline falls silent when a replay starts, whose change arrives a byte at a time. */
function scriptSlowReplay(node: ScriptedNode, sizeBytes: number): void {
  const change = v1.ChangeBatch.create({
    ...CHANGE,
    transactions: [{ txid: 2, writer: "w".repeat(sizeBytes) }],
  });
  const pipelines: ScriptedCall[] = [];
  node.handlers.Pipeline = (call) => {
    pipelines.push(call);
    node.servePipeline(call);
  };
  node.handlers.History = (call) => {
    pipelines[0]?.stream.removeAllListeners("data");
    call.sendMessage(v1.ChangeBatch, START);
    const bytes = [...frameMessage(encodeMessage(v1.ChangeBatch, change))];
    const timer = setInterval(() => {
      if (call.stream.writable && !call.stream.closed && bytes.length > 0) {
        call.stream.write(Buffer.from(bytes.splice(0, 1)));
      } else {
        clearInterval(timer);
      }
    }, 10);
  };
}

describe("behind a proxy", { concurrency: true }, () => {
  for (const method of ["watch", "history"] as const) {
    for (const fault of FAULTS) {
      test(`a ${method} continues after a call that ${fault}`, async (t) => {
        const node = await ScriptedNode.start(t);
        scriptStreams(node, fault);
        const stream = await node.createClient()[method]();
        assert.deepEqual(
          (await stream.readBatch()).map(({ txid }) => txid),
          [2],
        );
        assert.equal(node.countCalls("Pipeline"), 1);
      });
    }
  }

  test("a slow replay that delays the answers to its probes is not restarted", async (t) => {
    const node = await ScriptedNode.start(t);
    // It lasts for over 7 s, so a periodic probe of the topology falls into it.
    scriptSlowReplay(node, 700);
    const stream = await node.createClient().history();
    assert.equal((await stream.readBatch())[0]?.txid, 2);
    assert.equal(node.countCalls("History"), 1);
  });

  test("a slow replay does not keep a write on a silent pipeline", async (t) => {
    const node = await ScriptedNode.start(t);
    scriptSlowReplay(node, 100_000);
    const client = node.createClient();
    await client.history();
    assert.equal((await client.put("key", "")).txid, 7);
  });

  test("a write leaves a node without a sequencer", async (t) => {
    const node = await ScriptedNode.start(t);
    node.handlers.Pipeline = (call) => node.servePipeline(call, call.index < 2);
    assert.equal((await node.createClient().put("key", "")).txid, 7);
  });

  test("an error page is retried", async (t) => {
    const node = await ScriptedNode.start(t);
    node.handlers.Pipeline = (call) => {
      if (call.index > 1) return node.servePipeline(call);
      call.stream.respond({ ":status": 502, "content-type": "text/html" });
      call.stream.end("<html>Bad Gateway</html>");
    };
    assert.equal((await node.createClient().put("key", "")).txid, 7);
  });

  test("an admin call passes a silent node", async (t) => {
    const node = await ScriptedNode.start(t);
    node.handlers.RevokeToken = (call) =>
      call.index === 2 && call.sendMessage(admin.Acknowledgement, {});
    await node.createClient().revokeToken("id");
    assert.equal(node.countCalls("RevokeToken"), 3);
  });

  test("a refused repetition of an unanswered change has an unknown outcome", async (t) => {
    const node = await ScriptedNode.start(t);
    node.handlers.RevokeToken = ({ index, stream }) =>
      stream.respond(
        { "content-type": "application/grpc", ...(index > 0 && { "grpc-status": 7 }) },
        { endStream: true },
      );
    await assert.rejects(node.createClient().revokeToken("id"), logkv.OutcomeUnknownError);
  });

  test("all attempts of a slow creation of a token have one request ID", async (t) => {
    const node = await ScriptedNode.start(t);
    const requestIds = new Set<string>();
    node.handlers.CreateToken = (call) =>
      call.receiveMessages(admin.CreateTokenRequest, ({ requestId }) => {
        assert.equal(requestId.length, 16);
        requestIds.add(requestId.toString("hex"));
        const response = admin.CreateTokenResponse.create({ token: "token" });
        if (call.index === 1) call.sendMessage(admin.CreateTokenResponse, response);
      });
    assert.equal(await node.createClient().createToken("read"), "token");
    assert.equal(requestIds.size, 1);
  });

  test("no call follows a cancelled replay on its connection", async (t) => {
    const node = await ScriptedNode.start(t);
    const sessions = new Set<unknown>();
    node.handlers.History = (call) => {
      sessions.add(call.stream.session);
      call.sendMessage(v1.ChangeBatch, call.index < 3 ? START : CHANGE);
    };
    const client = node.createClient({ isDirect: true });
    for (let index = 0; index < 6; index++) (await client.history()).close();
    // The complete replays share one.
    assert.equal(sessions.size, 4);
  });

  test("calls continue after a GOAWAY", async (t) => {
    const node = await ScriptedNode.start(t);
    node.handlers.RevokeToken = (call) => {
      call.sendMessage(admin.Acknowledgement, {});
      call.stream.session?.close();
    };
    const client = node.createClient();
    for (const tokenId of ["a", "b", "c"]) await client.revokeToken(tokenId);
    assert(node.countCalls("RevokeToken") >= 3);
  });
});
