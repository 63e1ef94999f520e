/** The pages of a watch, a replay or a feed, across connections. */

import {
  isTransientError,
  type LogkvError,
  requireLogkvError,
  StreamRestartError,
  UnavailableError,
} from "../errors.js";
import type * as v1 from "../generated/logkv/v1/logkv.js";
import { getRetryDelay } from "../requests/retries.js";
import { FailedAttempts } from "../routing/attempts.js";
import type { Router } from "../routing/router.js";
import type { Point, Transaction } from "../types.js";
import { type ChangeCall, openReplay } from "./replay.js";
import type { Page, PageSource } from "./stream.js";
import type { Subscription } from "./subscription.js";

/** How long a watch stays where it is after its move has failed. */
const FAILED_MOVE_DELAY_MS = 30_000;
const CLOSED_STREAM_ERROR = new UnavailableError("the stream is closed");

/**
 * A stream without an end that has started retries without limit. Anything else fails once it has
 * made no progress for the timeout.
 */
export class ChangeSource<T extends Transaction> implements PageSource<T> {
  readonly #router: Router;
  readonly #isWatch: boolean;
  /** Invariant: sending it, to any node, continues after the last page. */
  readonly #call: ChangeCall;
  readonly #decodeItem: (message: v1.Transaction) => T;
  /** The txid of the last page, or before that the caller's `after`. */
  #resumePoint: Point | undefined;
  #hasStarted = false;
  #subscription: Subscription | undefined;
  #url = "";
  /** Those since the last page. */
  #attempts = new FailedAttempts();
  /** Undefined in a replay without a failure since its last page. */
  #deadline: number | undefined;
  #retryCount = 0;
  #isMoving = false;
  #nextMoveTime = 0;

  constructor(
    router: Router,
    call: ChangeCall,
    decodeItem: (message: v1.Transaction) => T,
    after?: Point,
  ) {
    this.#router = router;
    this.#isWatch = call.method === "Watch";
    this.#call = call;
    this.#decodeItem = decodeItem;
    this.#resumePoint = after;
    this.#deadline = performance.now() + router.config.timeoutMs;
  }

  async readPage(signal: AbortSignal): Promise<Page<T>> {
    while (true) {
      try {
        const subscription = this.#subscription ?? (await this.#openSubscription(signal));
        const batch = await subscription.receiveBatch();
        this.#isMoving = false;
        // A heartbeat, or the first batch of a new connection, repeats the position.
        if (!this.#hasStarted || batch.resumeTxid !== this.#resumePoint) {
          return this.#advancePosition(batch);
        }
      } catch (error) {
        signal.throwIfAborted();
        const isSent = this.#subscription !== undefined;
        this.#subscription = undefined;
        const delayMs = this.#prepareRetry(requireLogkvError(error), isSent);
        await this.#router.waitForRetry(delayMs, signal);
      }
    }
  }

  addReader(): void {
    this.#router.addActiveCall();
  }

  removeReader(): void {
    this.#router.removeActiveCall();
  }

  close(): void {
    this.#subscription?.endWith(CLOSED_STREAM_ERROR);
  }

  async #openSubscription(signal: AbortSignal): Promise<Subscription> {
    const [router, call] = [this.#router, this.#call];
    // Any node serves a feed, so its partition spreads them.
    const routingName = call.method === "Changes" ? call.request.partition : call.request.tenant;
    const attemptDeadline = performance.now() + router.config.timeoutMs;
    const deadline = Math.min(this.#deadline ?? attemptDeadline, attemptDeadline);
    const openConnection = () => {
      this.#url = router.selectUrl(routingName, this.#attempts);
      return router.openConnection(this.#url, this.#deadline ?? deadline);
    };
    const { table } = router.topology;
    let connection = await openConnection();
    // A replay stays on the node where it starts, which should therefore be a replica.
    await router.topology.waitForFirstFetch();
    if (router.topology.table !== table) connection = await openConnection();
    signal.throwIfAborted();
    const silenceCount = router.countSilences(this.#attempts);
    const shouldMove = () =>
      performance.now() >= this.#nextMoveTime && router.shouldMoveWatch(routingName, this.#url);
    this.#subscription =
      call.method === "Watch"
        ? connection.getMultiplexer(silenceCount).openWatch(call.request, deadline, shouldMove)
        : openReplay(connection, call, deadline, silenceCount);
    return this.#subscription;
  }

  #advancePosition({ transactions, resumeTxid, throughTxid, digest }: v1.ChangeBatch): Page<T> {
    this.#router.position.recordTxid(Math.max(resumeTxid, throughTxid ?? 0));
    const through = throughTxid === undefined ? undefined : { txid: throughTxid };
    Object.assign(this.#call.request, { after: { txid: resumeTxid }, through });
    if (this.#call.method === "History") {
      // After a batch without a digest, no node can sign the whole range.
      const { request } = this.#call;
      request.digest = digest && request.digest && { ...request.digest, previous: digest };
    }
    this.#resumePoint = resumeTxid;
    this.#hasStarted = true;
    this.#retryCount = 0;
    this.#attempts = new FailedAttempts();
    this.#deadline = through ? undefined : Number.POSITIVE_INFINITY;
    return {
      items: transactions.map(this.#decodeItem),
      itemTxids: transactions.map(({ txid }) => txid),
      txid: resumeTxid,
      isLast: throughTxid !== undefined && resumeTxid >= throughTxid,
    };
  }

  /** Returns the delay before the next attempt, or throws the stream's final error. */
  #prepareRetry(error: LogkvError, isSent: boolean): number {
    if (error instanceof StreamRestartError) {
      this.#isMoving = this.#isWatch;
      this.#attempts.urls = [];
      return 0;
    }
    const now = performance.now();
    if (this.#isMoving) this.#nextMoveTime = now + FAILED_MOVE_DELAY_MS;
    this.#deadline ??= now + this.#router.config.timeoutMs;
    const delayMs = getRetryDelay(this.#retryCount++, error);
    if (!isTransientError(error) || now + delayMs >= this.#deadline) {
      // A connection's error is shared by all its streams.
      const copy = new (error.constructor as typeof LogkvError)(error.message);
      throw Object.assign(copy, error, { resumeTxid: this.#resumePoint });
    }
    this.#attempts.recordErrors(this.#url, [error], isSent);
    // The previous node had capacity for a moving watch, even if this one has none.
    if (this.#isMoving) this.#attempts.avoidUrl(this.#url);
    return delayMs;
  }
}
