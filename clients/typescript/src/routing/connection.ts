/**
 * The calls to one URL: its pipeline, and beside that its watches, replays and unary calls.
 *
 * The pipeline has a channel of its own, so that only a link's shared queue lets a replay delay the
 * answers to its probes. When it fails, so do the other calls. A proxy may send each call to
 * another node, so those also judge their own silence.
 */

import { raceAbort } from "../abort.js";
import { type LogkvError, SilentNodeError, UnavailableError } from "../errors.js";
import type * as v1 from "../generated/logkv/v1/logkv.js";
import { Exchange } from "../requests/exchange.js";
import { Pipeline } from "../requests/pipeline.js";
import { WatchMultiplexer } from "../streams/multiplexer.js";
import type { Call, CallHandlers } from "../transport/call.js";
import { Channel, type ChannelContext } from "../transport/channel.js";
import { TICKS_PER_SECOND } from "../transport/ticks.js";

const SLOW_REQUEST_AGE_MS = 1000;
/** Releases the connections to nodes that have left. */
const IDLE_TICK_LIMIT = 60 * TICKS_PER_SECOND;
/** An unused channel has no probes, so it is closed before a firewall could forget it. */
const SIDE_CHANNEL_IDLE_TICK_LIMIT = 5 * TICKS_PER_SECOND;

/** What a connection tells and asks its owner. */
export interface ConnectionContext extends ChannelContext {
  onVersion(topologyVersion: string): void;
  /** A node that reaches no sequencer answers probes, and does not know that it is unlisted. */
  onSlowRequest(): void;
  /** Runs once per second while the node reports that it has no sequencer. */
  onIsolation(): void;
  onFailure(error: LogkvError): void;
  mayBeProxy(): boolean;
}

export interface SideCallHandlers extends CallHandlers {
  /** Returns how often the call doubles the limit on the pipeline's silence. */
  getSilenceCount(): number;
  /** Only for a replay. Returns whether the node may still send data. */
  isIncomplete?(): boolean;
  onTick(now: number): void;
}

function createProbe(silenceCount: number): Exchange {
  return new Exchange([], Number.POSITIVE_INFINITY, silenceCount);
}

export class Connection {
  readonly context: ConnectionContext;
  readonly pipeline: Pipeline;
  /** Why the connection ended. Invariant: once it is set, it does not change. */
  error: LogkvError | undefined;
  /** As of the last response. */
  lacksSequencer = false;
  readonly #pipelineChannel: Channel;
  readonly #sideCalls = new Map<Call, SideCallHandlers & { channel: Channel }>();
  /**
   * The reset of a replay leaves up to a window of data in flight, and nghttp2 ends a session after
   * 1,000 such frames. So replays have a channel of their own, which takes no call after a reset.
   */
  readonly #sideChannels = new Map<"replays" | "others", Channel>();
  #multiplexer: WatchMultiplexer | undefined;
  #hasResponse = false;
  /** The cluster's time minus the monotonic clock, as of the last response. */
  #clockOffsetMs = 0;
  #tickCount = 0;
  #idleTickCount = 0;
  #sideIdleTickCount = 0;
  #nextIsolationReportTick = 0;

  constructor(context: ConnectionContext) {
    this.context = context;
    this.#pipelineChannel = new Channel(context);
    this.pipeline = new Pipeline(context, this.#pipelineChannel, {
      onBatch: (batch) => this.#handleBatch(batch),
      onEnd: (error) => this.#handleFailure(error),
    });
  }

  /** The first response proves the token and supplies the node's time. */
  get isOpen(): boolean {
    return this.#hasResponse && this.error === undefined;
  }

  /** Such a connection sends its own probes, whose answers may wait behind those calls' bytes. */
  get hasSideCalls(): boolean {
    return this.#sideCalls.size > 0;
  }

  get isConnecting(): boolean {
    return this.#pipelineChannel.isConnecting;
  }

  /** Estimates the cluster's time without the local wall clock. Requires a response. */
  getTimeMs(): number {
    return performance.now() + this.#clockOffsetMs;
  }

  getMultiplexer(silenceCount: number): WatchMultiplexer {
    if (!this.#multiplexer?.isOpen) this.#multiplexer = new WatchMultiplexer(this, silenceCount);
    return this.#multiplexer;
  }

  /** Resolves like `exchange.completion`. An abort drops the requests that are unsent. */
  runExchange(exchange: Exchange, signal?: AbortSignal): Promise<LogkvError | undefined> {
    signal?.throwIfAborted();
    this.#idleTickCount = 0;
    for (const request of exchange.requests) request.startAttempt(this);
    this.pipeline.startExchange(exchange);
    if (!signal) return exchange.completion;
    return raceAbort(exchange.completion, signal).catch((reason) => {
      this.pipeline.abandonExchange(exchange, new UnavailableError("the call was aborted"));
      // Otherwise, callers that abort before the limit on silence would never leave a failed node.
      this.pipeline.startExchange(createProbe(0));
      throw reason;
    });
  }

  /** Resolves when the node responds. */
  async probeNode(deadline: number, silenceCount: number): Promise<void> {
    const error = await this.runExchange(new Exchange([], deadline, silenceCount));
    if (error) throw error;
  }

  /** Starts a call beside the pipeline. */
  openSideCall(method: string, handlers: SideCallHandlers, headers?: Record<string, string>): Call {
    if (this.error) throw this.error;
    const channel = this.#getSideChannel(handlers.isIncomplete ? "replays" : "others");
    const onEnd = (error: LogkvError) => {
      if (error instanceof SilentNodeError) this.retireSideChannel(call);
      else if (handlers.isIncomplete?.()) channel.closeWhenUnused();
      this.#sideCalls.delete(call);
      handlers.onEnd(error);
    };
    const call = channel.openCall(method, { onMessage: handlers.onMessage, onEnd }, headers);
    this.#sideCalls.set(call, { ...handlers, channel });
    this.#idleTickCount = this.#sideIdleTickCount = 0;
    return call;
  }

  /** Keeps later calls off the channel of `call`. A load balancer may then select another node. */
  retireSideChannel(call: Call): void {
    const channel = this.#sideCalls.get(call)?.channel;
    channel?.recordFailure();
    channel?.closeWhenUnused();
  }

  /** Makes later connections try the host's other addresses first. */
  recordFailure(): void {
    this.#pipelineChannel.recordFailure();
  }

  /** Fails every call with `error`. It does not report a failure of the node. */
  closeWith(error: LogkvError): void {
    if (this.error) return;
    this.error = error;
    this.#pipelineChannel.closeWith(error);
    this.#retireSideChannels();
    for (const call of this.#sideCalls.keys()) call.endWith(error);
  }

  /** Fails every call with `error`, and keeps the connection. */
  abandonCalls(error: LogkvError): void {
    this.pipeline.abandonRequests(error, () => true);
    for (const call of [...this.#sideCalls.keys()]) call.endWith(error);
  }

  handleTick(now: number): void {
    const hasSideCallBytes = [...this.#sideCalls.keys()].some((call) => call.hasNewBytes);
    this.pipeline.handleTick(now, hasSideCallBytes);
    for (const handlers of [...this.#sideCalls.values()]) handlers.onTick(now);
    if (this.error) return;
    if (++this.#tickCount % TICKS_PER_SECOND === 0) {
      if (this.pipeline.maxRequestAgeMs >= SLOW_REQUEST_AGE_MS) this.context.onSlowRequest();
      // The answers also tell a client that only watches of a new topology.
      const silenceCounts = Array.from(this.#sideCalls.values(), (call) => call.getSilenceCount());
      for (const silenceCount of new Set(silenceCounts)) {
        this.pipeline.startSideCallProbe(createProbe(silenceCount));
      }
    }
    this.#closeIdleChannels();
  }

  #getSideChannel(kind: "replays" | "others"): Channel {
    const previous = this.#sideChannels.get(kind);
    if (previous?.acceptsCalls) return previous;
    previous?.closeWhenUnused();
    const channel = new Channel(this.context);
    this.#sideChannels.set(kind, channel);
    return channel;
  }

  #retireSideChannels(): void {
    for (const channel of this.#sideChannels.values()) channel.closeWhenUnused();
  }

  #closeIdleChannels(): void {
    if (this.hasSideCalls) this.#idleTickCount = this.#sideIdleTickCount = 0;
    if (this.pipeline.maxRequestAgeMs > 0) this.#idleTickCount = 0;
    if (++this.#sideIdleTickCount === SIDE_CHANNEL_IDLE_TICK_LIMIT) this.#retireSideChannels();
    if (++this.#idleTickCount === IDLE_TICK_LIMIT) {
      this.closeWith(new UnavailableError(`the connection to ${this.context.url} was idle`));
    }
  }

  #handleBatch(batch: v1.ResponseBatch): void {
    this.#hasResponse = true;
    this.#clockOffsetMs = batch.timeUs / 1000 - performance.now();
    this.context.onVersion(batch.topologyVersion);
    const isStillIsolated = this.lacksSequencer && batch.lacksSequencer;
    this.lacksSequencer = batch.lacksSequencer;
    if (isStillIsolated && this.#tickCount < this.#nextIsolationReportTick) return;
    this.#nextIsolationReportTick = this.#tickCount + TICKS_PER_SECOND;
    if (isStillIsolated) this.context.onIsolation();
  }

  #handleFailure(error: LogkvError): void {
    if (this.error) return;
    if (error instanceof SilentNodeError || !this.#hasResponse) this.recordFailure();
    this.closeWith(error);
    this.context.onFailure(error);
  }
}
