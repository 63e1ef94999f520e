/** An HTTP/2 server on loopback that acts as a node, or as a proxy, in the way that a test says. */

import { once } from "node:events";
import http2 from "node:http2";
import type { AddressInfo } from "node:net";
import type { TestContext } from "node:test";
import { Client, type ClientOptions } from "logkv";
import * as v1 from "#internal/generated/logkv/v1/logkv.js";
import {
  type Codec,
  decodeMessage,
  encodeMessage,
  FrameParser,
  frameMessage,
} from "#internal/transport/wire.js";
import { TIMEOUT_MS } from "./cluster.js";

export class ScriptedCall {
  readonly stream: http2.ServerHttp2Stream;
  /** The number of earlier calls of the same method. */
  readonly index: number;

  constructor(stream: http2.ServerHttp2Stream, index: number) {
    this.stream = stream;
    this.index = index;
  }

  receiveMessages<T>(codec: Codec<T>, handleMessage: (message: T) => void): void {
    const parser = new FrameParser();
    this.stream.on("data", (chunk: Buffer) => {
      for (const message of parser.parseChunk(chunk)) handleMessage(decodeMessage(codec, message));
    });
  }

  sendMessage<T>(codec: Codec<T>, message: T): void {
    if (!this.stream.writable || this.stream.closed) return;
    if (!this.stream.headersSent) this.stream.respond({ "content-type": "application/grpc" });
    this.stream.write(frameMessage(encodeMessage(codec, message)));
  }
}

export class ScriptedNode {
  url = "";
  /** Those of all `Pipeline` calls. */
  readonly requests: v1.Request[] = [];
  topology = v1.Topology.create();
  /** Undefined leaves the request unanswered. */
  createResponse: (request: v1.Request) => v1.DeepPartial<v1.Response> | undefined = (request) =>
    request.get ? { get: {} } : { write: { txid: 7 } };
  /** By method. */
  readonly handlers: Record<string, (call: ScriptedCall) => void> = {
    Pipeline: (call) => this.servePipeline(call),
    GetTopology: (call) => {
      call.sendMessage(v1.Topology, this.topology);
      call.stream.end();
    },
  };
  readonly server = http2.createServer();
  readonly #test: TestContext;
  readonly #callCounts = new Map<string, number>();

  private constructor(test: TestContext) {
    this.#test = test;
    test.after(() => void this.server.close());
    this.server.on("stream", (stream, headers) => {
      const method = headers[":path"]?.split("/").at(-1) ?? "";
      const index = this.countCalls(method);
      this.#callCounts.set(method, index + 1);
      stream.on("error", () => {});
      this.handlers[method]?.(new ScriptedCall(stream, index));
    });
  }

  static async start(test: TestContext): Promise<ScriptedNode> {
    const node = new ScriptedNode(test);
    await once(node.server.listen(0, "127.0.0.1"), "listening");
    node.url = `http://127.0.0.1:${(node.server.address() as AddressInfo).port}`;
    return node;
  }

  countCalls(method: string): number {
    return this.#callCounts.get(method) ?? 0;
  }

  createClient(options?: ClientOptions): Client {
    const defaults = { endpoint: this.url, token: "token", tenant: "acme", timeoutMs: TIMEOUT_MS };
    const client = new Client({ ...defaults, ...options });
    this.#test.after(() => client.close());
    return client;
  }

  /** Answers probes. A node with a sequencer also answers the requests. */
  servePipeline(call: ScriptedCall, lacksSequencer = false): void {
    call.receiveMessages(v1.RequestBatch, ({ requests }) => {
      this.requests.push(...requests);
      const responses = (lacksSequencer ? [] : requests).flatMap((request) => {
        const response = this.createResponse(request);
        return response ? [{ ...response, id: request.id }] : [];
      });
      const [timeUs, topologyVersion] = [Date.now() * 1000, this.topology.version];
      const batch = { responses, timeUs, topologyVersion, lacksSequencer };
      call.sendMessage(v1.ResponseBatch, v1.ResponseBatch.create(batch));
    });
  }
}
