/**
 * Carries all watches on one node over one `MultiplexWatches` call.
 *
 * The node sends only while a watch has credit, which is returned as its reader takes batches. So a
 * queue holds at most the initial credit plus one batch, and an unread watch delays no other.
 */

import {
  type LogkvError,
  SilentNodeError,
  StreamRestartError,
  TooLargeError,
  UnavailableError,
} from "../errors.js";
import * as v1 from "../generated/logkv/v1/logkv.js";
import { createTimeoutError } from "../requests/pipeline.js";
import { decodeError } from "../results.js";
import type { Connection } from "../routing/connection.js";
import type { Call } from "../transport/call.js";
import { extendTickLimit, HEARTBEAT_TICK_LIMIT, TICKS_PER_SECOND } from "../transport/ticks.js";
import { encodeMessage } from "../transport/wire.js";
import { Subscription } from "./subscription.js";
import { decodeUpdateBatch, type UpdateBatch } from "./updates.js";

/** The product of these two is below the message limit, so that no request ends the call. */
const MAX_BATCH_COMMANDS = 256;
const MAX_REQUEST_BYTES = 16 << 10;
/** A quarter of a watch's initial credit. */
const MIN_CREDIT_BYTES = 64 << 10;
/** The time without watches after which the call ends. */
const IDLE_TICK_LIMIT = 2 * TICKS_PER_SECOND;

interface OpenWatch {
  subscription: Subscription;
  /** For its first batch. */
  deadline: number;
  /** Asked once per second while the reader waits for a batch. */
  shouldMove(): boolean;
}

export class WatchMultiplexer {
  isOpen = true;
  readonly #connection: Connection;
  readonly #call: Call;
  readonly #watches = new Map<number, OpenWatch>();
  /** Those that had no batch at the last tick. */
  readonly #openingWatches = new Set<OpenWatch>();
  readonly #unsentCommands: v1.WatchCommand[] = [];
  /** That of the first watch, until a heartbeat shows that the link has no queue. */
  #silenceCount: number;
  #nextWatchId = 1;
  #tickCount = 0;
  #idleTickCount = 0;
  #wasIsolated = false;

  constructor(connection: Connection, silenceCount: number) {
    this.#connection = connection;
    this.#silenceCount = silenceCount;
    this.#call = connection.openSideCall("KeyValue/MultiplexWatches", {
      getSilenceCount: () => this.#silenceCount,
      onMessage: (message) => this.#handleUpdates(decodeUpdateBatch(message)),
      onEnd: (error) => this.#handleEnd(error),
      onTick: (now) => this.#handleTick(now),
    });
  }

  openWatch(request: v1.WatchRequest, deadline: number, shouldMove: () => boolean): Subscription {
    const { length } = encodeMessage(v1.WatchRequest, request);
    if (length > MAX_REQUEST_BYTES) {
      throw new TooLargeError(
        `watch request has ${length} bytes; the limit is ${MAX_REQUEST_BYTES}`,
      );
    }
    const watchId = this.#nextWatchId++;
    let creditBytes = 0;
    const subscription = new Subscription({
      onConsumption: (sizeBytes) => {
        creditBytes += sizeBytes;
        if (creditBytes < MIN_CREDIT_BYTES) return;
        this.#sendCommand({ watchId, creditBytes });
        creditBytes = 0;
      },
      onEnd: () => {
        this.#watches.delete(watchId);
        this.#openingWatches.delete(watch);
        this.#sendCommand({ watchId, close: true });
      },
    });
    const watch = { subscription, deadline, shouldMove };
    this.#watches.set(watchId, watch);
    this.#openingWatches.add(watch);
    this.#sendCommand({ watchId, open: request });
    return subscription;
  }

  #sendCommand(command: v1.WatchCommand): void {
    if (!this.isOpen || this.#unsentCommands.push(command) > 1) return;
    process.nextTick(() => {
      while (this.#unsentCommands.length > 0) {
        const commands = this.#unsentCommands.splice(0, MAX_BATCH_COMMANDS);
        const batch = { commands, acceptsSharedUpdates: true };
        this.#call.sendMessage(encodeMessage(v1.WatchCommandBatch, batch));
      }
    });
  }

  #handleUpdates({ updates, lacksSequencer }: UpdateBatch): void {
    for (const { watchIds, batch, error } of updates) {
      for (const watchId of watchIds) {
        const subscription = this.#watches.get(watchId)?.subscription;
        if (batch) subscription?.addBatch(batch);
        if (error) subscription?.endWith(decodeError(error));
      }
    }
    if (updates.length === 0) this.#silenceCount = 0;
    this.#recordIsolation(lacksSequencer);
  }

  /** If the URL's pipeline has a sequencer at two such heartbeats, it leads to another node. */
  #recordIsolation(lacksSequencer: boolean): void {
    const connection = this.#connection;
    const { url, mayBeProxy } = connection.context;
    const isIsolated = lacksSequencer && !connection.lacksSequencer && mayBeProxy();
    if (isIsolated && this.#wasIsolated) {
      connection.retireSideChannel(this.#call);
      this.#call.endWith(new UnavailableError(`the node behind ${url} has no sequencer`));
    }
    this.#wasIsolated = isIsolated;
  }

  #handleEnd(error: LogkvError): void {
    this.isOpen = false;
    for (const { subscription } of this.#watches.values()) subscription.endWith(error);
  }

  #handleTick(now: number): void {
    const { context } = this.#connection;
    this.#idleTickCount = this.#watches.size === 0 ? this.#idleTickCount + 1 : 0;
    if (this.#call.countSilentTick() > extendTickLimit(HEARTBEAT_TICK_LIMIT, this.#silenceCount)) {
      this.#call.endWith(new SilentNodeError(`the node behind ${context.url} does not respond`));
    } else if (this.#idleTickCount >= IDLE_TICK_LIMIT) {
      this.#call.endWith(new UnavailableError("the call has no watches"));
    }
    for (const watch of this.#openingWatches) {
      if (watch.subscription.hasResponse) this.#openingWatches.delete(watch);
      else if (now >= watch.deadline) watch.subscription.endWith(createTimeoutError(context));
    }
    if (++this.#tickCount % TICKS_PER_SECOND !== 0) return;
    for (const { subscription, shouldMove } of this.#watches.values()) {
      if (subscription.hasResponse && subscription.hasWaitingReader && shouldMove()) {
        subscription.endWith(new StreamRestartError(`${context.url} is not the preferred replica`));
      }
    }
  }
}
