/** The retry loop of pipelined requests. */

import { raceAbort } from "../abort.js";
import { isTransientError, LogkvError, requireLogkvError, ThrottledError } from "../errors.js";
import { FailedAttempts } from "../routing/attempts.js";
import type { Connection } from "../routing/connection.js";
import type { Router } from "../routing/router.js";
import { Exchange, type QueueProgress } from "./exchange.js";
import type { PendingRequest } from "./pending-request.js";
import { getRetryDelay } from "./retries.js";

const MIN_RETRY_REQUEST_COUNT = 16;

/** Requests of one tenant that share their attempts. */
export class RequestGroup {
  readonly #router: Router;
  readonly #tenant: string;
  readonly #signal: AbortSignal | undefined;
  readonly #progress: QueueProgress | undefined;
  /** The first key, if the requests are reads of a hot tenant. */
  readonly #hotKey: string | undefined;
  /** Those without a final outcome. */
  #requests: PendingRequest[];
  /** How many of them the next attempt sends. */
  #sendCount: number;
  #deadline: number;
  #attempts: FailedAttempts | undefined;
  #retryCount = 0;

  constructor(
    router: Router,
    tenant: string,
    requests: PendingRequest[],
    signal: AbortSignal | undefined,
    progress?: QueueProgress,
  ) {
    this.#router = router;
    this.#tenant = tenant;
    this.#signal = signal;
    this.#progress = progress;
    this.#requests = requests;
    this.#sendCount = requests.length;
    const now = performance.now();
    const key = requests[0]?.firstKey;
    this.#deadline = now + router.config.timeoutMs;
    this.#hotKey = key !== undefined && router.hotTenants.countRead(tenant, now) ? key : undefined;
  }

  /**
   * Sets the outcome of each request, after retrying until the timeout, and then returns
   * `getResult()`. A first attempt that succeeds runs no other async function, for speed.
   */
  async runAttempts<T>(getResult: () => T): Promise<T> {
    const router = this.#router;
    router.retryBudget.recordRequests(this.#requests.length);
    router.addActiveCall();
    try {
      while (true) {
        const url = router.selectUrl(this.#tenant, this.#attempts, this.#hotKey);
        const connection = router.getOpenConnection(url) ?? (await this.#openConnection(url));
        const exchange = this.#createExchange(connection ? this.#sendCount : this.#requests.length);
        await connection?.runExchange(exchange, this.#signal);
        const hasSucceeded =
          exchange.requests === this.#requests && !this.#requests.some(hasFailed);
        if (hasSucceeded || !(await this.#waitForRetry(url, connection, exchange)))
          return getResult();
      }
    } finally {
      router.retryBudget.releaseCall(this);
      router.removeActiveCall();
    }
  }

  #createExchange(requestCount: number): Exchange {
    const requests =
      requestCount < this.#requests.length ? this.#requests.slice(0, requestCount) : this.#requests;
    const silenceCount = this.#attempts ? this.#router.countSilences(this.#attempts) : 0;
    return new Exchange(requests, this.#deadline, silenceCount, this.#progress);
  }

  /** A failure becomes the outcome of each request. */
  async #openConnection(url: string): Promise<Connection | undefined> {
    try {
      this.#signal?.throwIfAborted();
      const opening = this.#router.openConnection(url, this.#deadline);
      return await raceAbort(opening, this.#signal);
    } catch (error) {
      this.#signal?.throwIfAborted();
      for (const request of this.#requests) request.recordFailure(requireLogkvError(error), false);
      return undefined;
    }
  }

  /** Returns whether another attempt follows `exchange`, which is unsent without `connection`. */
  async #waitForRetry(
    url: string,
    connection: Connection | undefined,
    exchange: Exchange,
  ): Promise<boolean> {
    this.#deadline = exchange.deadline;
    if (connection) {
      for (const request of exchange.requests) request.discardRefusedId(connection.getTimeMs());
    }
    const delayMs = this.#prepareRetry(url, exchange.requests, connection !== undefined);
    if (delayMs === undefined) return false;
    await this.#router.waitForRetry(delayMs, this.#signal);
    return true;
  }

  /** Returns the delay before the next attempt, if there is one. */
  #prepareRetry(
    url: string,
    attempted: readonly PendingRequest[],
    isSent: boolean,
  ): number | undefined {
    const failed = attempted.filter(({ outcome }) => isTransientError(outcome));
    const errors = failed.map(({ outcome }) => outcome as LogkvError);
    const now = performance.now();
    this.#requests = [...failed, ...this.#requests.slice(attempted.length)];
    if (errors.length === 0) {
      this.#sendCount *= 2;
      return this.#requests.length > 0 && now < this.#deadline ? 0 : undefined;
    }
    const refusals = errors.filter((error) => error instanceof ThrottledError);
    if (this.#tryRedirectReads(url, refusals, now)) return 0;
    // A retry would displace a newer read. A batch's own groups may be what fills the disk.
    if (!this.#progress && refusals.some((error) => error.overloaded)) return undefined;
    if (refusals.length > 0) {
      // Sending all of a large group again would multiply the load of a node that refuses it.
      this.#sendCount = Math.max(2 * (attempted.length - failed.length), MIN_RETRY_REQUEST_COUNT);
    }
    const delayMs = Math.max(...errors.map((error) => getRetryDelay(this.#retryCount, error)));
    const remainingMs = this.#deadline - now - delayMs;
    // Skipping a node that refuses connections adds no load, and builds no backlog.
    const needsBudget = isSent || !this.#router.hasAvailableNode();
    if (remainingMs <= 0 || (needsBudget && !this.#tryTakeRetries(remainingMs, refusals))) {
      return undefined;
    }
    this.#attempts ??= new FailedAttempts();
    this.#attempts.recordErrors(url, errors, isSent);
    this.#retryCount++;
    return delayMs;
  }

  /** A read moves once: the other replica lacks its rows, and so needs more of its disk. */
  #tryRedirectReads(url: string, refusals: ThrottledError[], now: number): boolean {
    const isAllowed =
      refusals.some((error) => error.isDiskBusy) &&
      this.#router.recordDiskRefusal(this.#tenant, url, now) &&
      this.#retryCount === 0 &&
      now < this.#deadline &&
      this.#tryTakeRetries(this.#deadline - now, refusals);
    if (!isAllowed) return false;
    this.#attempts ??= new FailedAttempts();
    this.#attempts.avoidUrl(url);
    this.#retryCount++;
    return true;
  }

  /**
   * Many calls that have used half of their timeout would queue behind a backlog and fail again.
   * Retrying the refusals of an overloaded node sustains the overload.
   */
  #tryTakeRetries(remainingMs: number, refusals: ThrottledError[]): boolean {
    const { config, retryBudget } = this.#router;
    const isLate = remainingMs <= config.timeoutMs / 2;
    const isOverload = refusals.some((error) => !error.uncached);
    return retryBudget.tryTakeRetries(this, this.#requests.length, !isLate && !isOverload);
  }
}

function hasFailed(request: PendingRequest): boolean {
  return request.outcome instanceof LogkvError;
}
