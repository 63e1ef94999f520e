/** The retry loop of admin calls. */

import { raceAbort } from "../abort.js";
import { NO_REQUEST_ID } from "../arguments.js";
import {
  ClientClosedError,
  ConditionFailedError,
  isNodeFailure,
  isTransientError,
  LogkvError,
  OutcomeUnknownError,
  requireLogkvError,
} from "../errors.js";
import { createRequestId, getRequestTimeMs } from "../requests/request-id.js";
import { getRetryDelay } from "../requests/retries.js";
import { sendUnaryCall, type UnaryMethod } from "../requests/unary.js";
import { decodeRequestId } from "../results.js";
import { FailedAttempts } from "../routing/attempts.js";
import type { Router } from "../routing/router.js";
import { GET_STATUS } from "./methods.js";

/** A request that is applied at most once for its ID, and never over a later change. */
interface OrderedChange {
  requestId: Buffer;
  settingsVersion?: number | undefined;
}

export class AdminCaller {
  readonly #router: Router;
  readonly #tenant: string;
  readonly #signal: AbortSignal | undefined;

  constructor(router: Router, tenant: string, signal: AbortSignal | undefined) {
    this.#router = router;
    this.#tenant = tenant;
    this.#signal = signal;
  }

  /** Sends a change with the settings' current version, again after a concurrent change. */
  async commitChange<Change extends OrderedChange, Response>(
    method: UnaryMethod<Change, Response>,
    fields: Omit<Change, keyof OrderedChange>,
    requestId: Buffer = NO_REQUEST_ID,
  ): Promise<Response> {
    const change = { ...fields, requestId } as Change;
    if (requestId.length > 0) {
      const status = await this.callMethod(GET_STATUS, {}).catch((thrown: unknown) => {
        const isTransient = thrown instanceof LogkvError && isTransientError(thrown);
        throw isTransient ? createUnknownOutcome(requestId, thrown) : thrown;
      });
      // A version is a time. A later one could follow a change that the first attempt precedes.
      const settingsVersion = Math.min(status.settingsVersion, 1000 * getRequestTimeMs(requestId));
      return this.callMethod(method, { ...change, settingsVersion });
    }
    const deadline = performance.now() + this.#router.config.timeoutMs;
    while (true) {
      const { settingsVersion } = await this.callMethod(GET_STATUS, {});
      try {
        return await this.callMethod(method, { ...change, settingsVersion });
      } catch (error) {
        if (!(error instanceof ConditionFailedError) || performance.now() >= deadline) throw error;
      }
    }
  }

  /** Follows the cursors of a listing, and returns its pages. */
  async listPages<
    Request extends { cursor: string },
    Response extends { nextCursor?: string | undefined },
  >(method: UnaryMethod<Request, Response>, fields: Omit<Request, "cursor">): Promise<Response[]> {
    const pages: Response[] = [];
    let cursor: string | undefined = "";
    do {
      const page: Response = await this.callMethod(method, { ...fields, cursor } as Request);
      pages.push(page);
      cursor = page.nextCursor;
    } while (cursor);
    return pages;
  }

  /** Repeats a call until it succeeds, fails permanently or times out. */
  async callMethod<Request extends object, Response>(
    method: UnaryMethod<Request, Response>,
    request: Request,
  ): Promise<Response> {
    this.#signal?.throwIfAborted();
    this.#router.addActiveCall();
    try {
      return await raceAbort(this.#runAttempts(method, request), this.#signal);
    } finally {
      this.#router.removeActiveCall();
    }
  }

  /** Fills `request.requestId` if that is empty. */
  async #runAttempts<Request, Response>(
    method: UnaryMethod<Request, Response>,
    request: Request & Partial<OrderedChange>,
  ): Promise<Response> {
    const router = this.#router;
    const deadline = performance.now() + router.config.timeoutMs;
    // The caller's ID may repeat an earlier call.
    const mayBeRepeat = Boolean(request.requestId?.length);
    const attempts = new FailedAttempts();
    let mayBeApplied = false;
    for (let retryCount = 0; ; retryCount++) {
      const url = router.selectUrl(this.#tenant, attempts);
      let isSent = false;
      try {
        const connection = await router.openConnection(url, deadline);
        this.#signal?.throwIfAborted();
        if (request.requestId?.length === 0)
          request.requestId = createRequestId(connection.getTimeMs());
        isSent = true;
        const silenceCount = router.countSilences(attempts);
        return await sendUnaryCall(connection, method, request, deadline, silenceCount);
      } catch (thrown) {
        // It is final for every attempt.
        if (thrown instanceof ConditionFailedError) throw thrown;
        const error = requireLogkvError(thrown);
        const [isTransient, delayMs] = [isTransientError(error), getRetryDelay(retryCount, error)];
        mayBeApplied ||= isSent && (isNodeFailure(error) || error instanceof ClientClosedError);
        attempts.recordErrors(url, [error], isSent);
        if (!isTransient || performance.now() + delayMs >= deadline) {
          const isUnknown =
            method.effect !== "none" && (mayBeApplied || (mayBeRepeat && isTransient));
          throw isUnknown ? createUnknownOutcome(request.requestId, error) : error;
        }
        await router.waitForRetry(delayMs, this.#signal);
      }
    }
  }
}

function createUnknownOutcome(requestId: Buffer | undefined, cause: LogkvError): LogkvError {
  const error = new OutcomeUnknownError(`the change may be applied: ${cause.message}`, { cause });
  if (requestId) error.requestId = decodeRequestId(requestId);
  return error;
}
