/**
 * The `Pipeline` call to a node.
 *
 * Exchanges that start in one turn of the event loop share a message. While one is outstanding, a
 * tick without a response sends an empty batch, which a live node answers at once however slow its
 * requests are. The call fails when the node stays silent.
 */

import { BinaryWriter, WireType } from "@bufbuild/protobuf/wire";
import { type LogkvError, SilentNodeError, UnavailableError } from "../errors.js";
import * as v1 from "../generated/logkv/v1/logkv.js";
import type { Call } from "../transport/call.js";
import type { Channel, ChannelContext } from "../transport/channel.js";
import { BATCH_SIZE_BYTES, decodeMessage } from "../transport/wire.js";
import type { Exchange } from "./exchange.js";
import type { PendingRequest } from "./pending-request.js";

const MAX_TIMEOUT_MS = 2 ** 32 - 1;
const REQUESTS_FIELD = 1;
const ID_FIELD = 1;

export interface PipelineHandlers {
  onBatch(batch: v1.ResponseBatch): void;
  onEnd(error: LogkvError): void;
}

export function createTimeoutError({ url, config }: ChannelContext): LogkvError {
  return new UnavailableError(`${url} did not answer within timeoutMs ${config.timeoutMs}`);
}

export class Pipeline {
  /** The age of the oldest unanswered request, as of the last tick. */
  maxRequestAgeMs = 0;
  readonly #context: ChannelContext;
  readonly #call: Call;
  readonly #writer = new BinaryWriter();
  /**
   * By request ID, the exchange and the index of each sent request without a response. An ID is
   * reused only after its response, also if the request was abandoned. A `Map` with this turnover
   * would fill the garbage collector's old generation.
   */
  readonly #exchangesById: (Exchange | undefined)[] = [];
  readonly #indexesById: number[] = [];
  readonly #freeIds: number[] = [];
  readonly #probes = new Set<Exchange>();
  readonly #sideCallProbes = new WeakSet<Exchange>();
  #unsentExchanges: Exchange[] = [];
  #isWriting = false;
  #error: LogkvError | undefined;

  constructor(context: ChannelContext, channel: Channel, handlers: PipelineHandlers) {
    this.#context = context;
    this.#call = channel.openCall("KeyValue/Pipeline", {
      onMessage: (message) => {
        const batch = decodeMessage(v1.ResponseBatch, message);
        handlers.onBatch(batch);
        this.#handleResponses(batch.responses);
      },
      onEnd: (error) => {
        this.#error = error;
        handlers.onEnd(error);
        for (const exchange of this.#listExchanges()) this.abandonExchange(exchange, error);
      },
    });
  }

  startExchange(exchange: Exchange): void {
    if (this.#error) {
      exchange.completeWith(this.#error);
      return;
    }
    if (exchange.requests.length > 0) this.#unsentExchanges.push(exchange);
    else this.#probes.add(exchange);
    this.#scheduleWrite();
  }

  /** Starts a probe on behalf of the side calls, whose bytes may delay its answer. */
  startSideCallProbe(probe: Exchange): void {
    this.#sideCallProbes.add(probe);
    this.startExchange(probe);
  }

  /** Fails the unanswered requests of `exchange`, and drops those that are unsent. */
  abandonExchange(exchange: Exchange, error: LogkvError): void {
    this.#probes.delete(exchange);
    exchange.completeWith(error);
  }

  abandonRequests(error: LogkvError, isSelected: (request: PendingRequest) => boolean): void {
    for (const exchange of this.#listExchanges()) {
      if (exchange.requests.some(isSelected)) this.abandonExchange(exchange, error);
    }
  }

  /** With `hasSideCallBytes`, the silence counts only if more than the side calls' probes wait. */
  handleTick(now: number, hasSideCallBytes: boolean): void {
    let silentTickLimit = 0;
    let isSilenceIgnored = hasSideCallBytes;
    let timeoutError: LogkvError | undefined;
    this.maxRequestAgeMs = 0;
    for (const exchange of this.#listExchanges()) {
      silentTickLimit = Math.max(silentTickLimit, exchange.silentTickLimit);
      isSilenceIgnored &&= this.#sideCallProbes.has(exchange);
      if (exchange.deadline <= now) {
        timeoutError ??= createTimeoutError(this.#context);
        this.abandonExchange(exchange, timeoutError);
      } else if (exchange.requests.length > 0) {
        this.maxRequestAgeMs = Math.max(this.maxRequestAgeMs, now - exchange.startTime);
      }
    }
    if (silentTickLimit === 0) return;
    if (isSilenceIgnored) this.#call.resetSilence();
    const silentTickCount = this.#call.countSilentTick();
    if (silentTickCount > silentTickLimit) {
      this.#call.endWith(new SilentNodeError(`${this.#context.url} does not respond`));
    } else if (silentTickCount > 1) {
      this.#scheduleWrite();
    }
  }

  #listExchanges(): Set<Exchange> {
    const exchanges = [...this.#probes, ...this.#unsentExchanges, ...this.#exchangesById];
    return new Set(
      exchanges.filter((exchange): exchange is Exchange => exchange?.isComplete === false),
    );
  }

  #scheduleWrite(): void {
    if (this.#isWriting) return;
    this.#isWriting = true;
    process.nextTick(() => {
      this.#call.sendMessage(this.#takeBatch(), () => {
        this.#isWriting = false;
        if (this.#unsentExchanges.length > 0) this.#scheduleWrite();
      });
    });
  }

  /** Encodes a `RequestBatch` of the next unsent requests, without those that were abandoned. */
  #takeBatch(): Uint8Array {
    let [sizeBytes, deadline, exchangeCount] = [0, 0, 0];
    for (const exchange of this.#unsentExchanges) {
      if (!exchange.isComplete) {
        sizeBytes += this.#writeRequests(exchange, BATCH_SIZE_BYTES - sizeBytes);
        deadline = Math.max(deadline, exchange.deadline);
        if (exchange.sentCount < exchange.requests.length) break;
      }
      exchangeCount++;
    }
    this.#unsentExchanges = this.#unsentExchanges.slice(exchangeCount);
    if (sizeBytes > 0) {
      const remainingMs = Math.ceil(deadline - performance.now());
      const timeoutMs = Math.min(Math.max(remainingMs, 1), MAX_TIMEOUT_MS);
      v1.RequestBatch.encode(v1.RequestBatch.create({ timeoutMs }), this.#writer);
    }
    return this.#writer.finish();
  }

  /** Writes unsent requests of `exchange` until they reach `maxBytes`, and returns their size. */
  #writeRequests(exchange: Exchange, maxBytes: number): number {
    let sizeBytes = 0;
    while (sizeBytes < maxBytes && exchange.sentCount < exchange.requests.length) {
      const request = exchange.requests[exchange.sentCount] as PendingRequest;
      const id = this.#freeIds.pop() ?? this.#exchangesById.length;
      this.#exchangesById[id] = exchange;
      this.#indexesById[id] = exchange.sentCount++;
      this.#writer.tag(REQUESTS_FIELD, WireType.LengthDelimited).fork();
      this.#writer.tag(ID_FIELD, WireType.Varint).uint32(id);
      request.writeFields(this.#writer);
      this.#writer.join();
      sizeBytes += request.sizeBytes;
    }
    return sizeBytes;
  }

  #handleResponses(responses: v1.Response[]): void {
    for (const probe of this.#probes) probe.completeWith(undefined);
    this.#probes.clear();
    const now = performance.now();
    for (const response of responses) {
      this.#context.position.recordTxid(getResponseTxid(response));
      const { id } = response;
      const exchange = this.#exchangesById[id];
      if (!exchange) throw new RangeError(`the response with id ${id} has no request`);
      this.#exchangesById[id] = undefined;
      this.#freeIds.push(id);
      exchange.recordResponse(this.#indexesById[id] as number, response, now);
    }
  }
}

function getResponseTxid(response: v1.Response): number {
  const { get, batchGet, scan, diff, aggregate, reverseHistory, write, error } = response;
  if (diff) return Math.max(diff.fromTxid, diff.toTxid);
  if (reverseHistory) return reverseHistory.throughTxid;
  return (get ?? batchGet ?? scan ?? aggregate)?.readTxid ?? (write ?? error)?.txid ?? 0;
}
