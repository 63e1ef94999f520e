import type { LogkvError } from "../errors.js";
import type * as v1 from "../generated/logkv/v1/logkv.js";
import { extendTickLimit, TICKS_PER_SECOND } from "../transport/ticks.js";
import type { PendingRequest } from "./pending-request.js";

/** The client cannot see the progress of an upload, and a request's deadline ends its wait. */
const MAX_REQUEST_DOUBLINGS = 10;

/** Shared by the requests of `getMany` or `putMany`, which wait behind each other on the link. */
export interface QueueProgress {
  /** When the last successful response arrived. */
  successTime: number;
}

/**
 * One attempt of requests that are sent together and awaited together. With no requests it is a
 * probe, which any response completes.
 */
export class Exchange {
  /** Invariant: all are reads or all are writes, of one tenant. */
  readonly requests: readonly PendingRequest[];
  readonly startTime = performance.now();
  /** Resolves once each request has its outcome, with the reason if some have no response. */
  readonly completion: Promise<LogkvError | undefined>;
  sentCount = 0;
  isComplete = false;
  readonly #initialDeadline: number;
  readonly #silenceCount: number;
  readonly #progress: QueueProgress | undefined;
  #responseCount = 0;
  #resolve!: (error: LogkvError | undefined) => void;

  constructor(
    requests: readonly PendingRequest[],
    deadline: number,
    silenceCount: number,
    progress?: QueueProgress,
  ) {
    this.requests = requests;
    this.#initialDeadline = deadline;
    this.#silenceCount = silenceCount;
    this.#progress = progress;
    this.completion = new Promise((resolve) => {
      this.#resolve = resolve;
    });
  }

  /** The wait behind the other responses of the same call, which extends the deadline. */
  get queueTimeMs(): number {
    return this.#progress ? Math.max(this.#progress.successTime - this.startTime, 0) : 0;
  }

  get deadline(): number {
    return this.#initialDeadline + this.queueTimeMs;
  }

  get silentTickLimit(): number {
    const maxDoublings = this.requests.length > 0 ? MAX_REQUEST_DOUBLINGS : undefined;
    return extendTickLimit(TICKS_PER_SECOND, this.#silenceCount, maxDoublings);
  }

  recordResponse(index: number, response: v1.Response, now: number): void {
    if (this.isComplete) return;
    this.requests[index]?.recordResponse(response);
    if (this.#progress && !response.error) this.#progress.successTime = now;
    if (++this.#responseCount === this.requests.length) this.completeWith(undefined);
  }

  completeWith(error: LogkvError | undefined): void {
    if (this.isComplete) return;
    this.isComplete = true;
    if (error) {
      for (const [index, request] of this.requests.entries()) {
        if (request.outcome === undefined) request.recordFailure(error, index < this.sentCount);
      }
    }
    this.#resolve(error);
  }
}
