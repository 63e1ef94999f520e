/** The delays between retries, and the limit on them. They would otherwise multiply an overload. */

import { type LogkvError, ThrottledError } from "../errors.js";

const INITIAL_RETRY_DELAY_MS = 10;
const MAX_RETRY_DELAY_MS = 1000;
const RETRIES_PER_REQUEST = 0.2;
/** The mean time after which an unused retry expires. */
const RETRY_LIFETIME_MS = 30_000;
const MAX_UNBUDGETED_CALLS = 1024;

/** Returns the milliseconds before the attempt that follows `error` and `retryCount` retries. */
export function getRetryDelay(retryCount: number, error: LogkvError): number {
  const limit = Math.min(INITIAL_RETRY_DELAY_MS * 2 ** retryCount, MAX_RETRY_DELAY_MS);
  const requestedDelay = error instanceof ThrottledError ? error.retryAfterMs : 0;
  return requestedDelay + (limit * (1 + Math.random())) / 2;
}

/** A fixed number of incomplete calls may be retried. New requests earn further retries. */
export class RetryBudget {
  /** A call leaves it when it completes, or short delays would allow any rate of retries. */
  readonly #unbudgetedCalls = new Set<object>();
  #retryCount = 0;

  recordRequests(requestCount: number): void {
    this.#retryCount += RETRIES_PER_REQUEST * requestCount;
  }

  expireRetries(elapsedMs: number): void {
    this.#retryCount *= Math.exp(-elapsedMs / RETRY_LIFETIME_MS);
  }

  /** Returns whether `call` may retry `requestCount` requests. */
  tryTakeRetries(call: object, requestCount: number, mayUseEarnedRetries: boolean): boolean {
    if (this.#unbudgetedCalls.has(call) || this.#unbudgetedCalls.size < MAX_UNBUDGETED_CALLS) {
      this.#unbudgetedCalls.add(call);
      return true;
    }
    if (!mayUseEarnedRetries || this.#retryCount < requestCount) return false;
    this.#retryCount -= requestCount;
    return true;
  }

  releaseCall(call: object): void {
    if (this.#unbudgetedCalls.size > 0) this.#unbudgetedCalls.delete(call);
  }
}
