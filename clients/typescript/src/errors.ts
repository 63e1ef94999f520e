/** One error class for each error code. */

import type { Commit, Point } from "./types.js";

/** The base class. `code` is the same in every interface. */
export class LogkvError extends Error {
  override readonly name: string = this.constructor.name;
  readonly code: string = "unspecified";
  /**
   * If the error ends a watch or a replay, the `after` that continues it: a txid, or the caller's
   * own `after` if the stream was refused at its start.
   */
  declare resumeTxid?: Point | undefined;
  /** Whether the node lacks what this client has seen: its store is another, or was restored. */
  declare isPositionRefused?: boolean;
}

/** The request is malformed and was not applied. */
export class InvalidArgumentError extends LogkvError {
  override readonly code = "invalid_argument";
}

/** The request is past a size limit and was not applied. */
export class TooLargeError extends LogkvError {
  override readonly code = "too_large";
}

/** The token is malformed, expired or revoked. */
export class UnauthenticatedError extends LogkvError {
  override readonly code = "unauthenticated";
}

/** The token does not cover the tenant, the key or the operation. */
export class PermissionDeniedError extends LogkvError {
  override readonly code = "permission_denied";
}

/** The request ID is too old to deduplicate. History shows whether it was applied. */
export class RequestIdExpiredError extends LogkvError {
  override readonly code = "request_id_expired";
  /** Set if the write was applied, and the results of its adds are gone. */
  declare txid?: number;
}

/** The point has expired or was skipped. */
export class HistoryExpiredError extends LogkvError {
  override readonly code = "history_expired";
  /** The next readable txid. */
  declare retentionFloorTxid: number;
  /** If the store has skipped the txid, the last one before the gap. */
  declare previousTxid?: number;
  /** If the point was a time, the earliest one that can be read. */
  declare earliestTime?: string;
}

/** A condition does not hold, and the transaction was not applied. */
export class ConditionFailedError extends LogkvError {
  override readonly code = "condition_failed";
  declare key: string;
  /** The version of `key`, or 0 if it is absent. */
  declare txid: number;
}

/** The txid is above `committedTxid`. */
export class FutureTxidError extends LogkvError {
  override readonly code = "future_txid";
  declare committedTxid: number;
}

/** Backpressure or a rate limit refused the request. */
export class ThrottledError extends LogkvError {
  override readonly code = "throttled";
  retryAfterMs = 0;
  /** Whether the node refuses only the reads that need its disk or the bucket. */
  uncached = false;
  /** Whether its disk has refused the read, which another replica may serve. */
  isDiskBusy = false;
  /** Whether its disk has been at its capacity for a while, so that the client did not retry. */
  overloaded = false;
}

/** No node answered within the timeout, and the request was not applied. */
export class UnavailableError extends LogkvError {
  override readonly code = "unavailable";
}

/** A node's certificate or scheme does not match the client's settings. */
export class TlsMismatchError extends UnavailableError {}

/** A node did not respond, even to probes. */
export class SilentNodeError extends UnavailableError {}

/** Ends a stream on a working node. The stream continues without a delay, on the preferred node. */
export class StreamRestartError extends UnavailableError {}

/** The write may have been applied. Repeat it with `requestId` to apply it at most once. */
export class OutcomeUnknownError extends LogkvError {
  override readonly code = "outcome_unknown";
  /** Absent for the creation or revocation of one token. */
  declare requestId?: string;
}

/** The node ended a watch that fell behind. The client resumes it. */
export class SlowSubscriberError extends LogkvError {
  override readonly code = "slow_subscriber";
}

/** A bucket object that the answer needs is missing or corrupt. */
export class DataCorruptError extends LogkvError {
  override readonly code = "data_corrupt";
}

/** The tenant is over its `storage_bytes`, and the write was not applied. Deletes still work. */
export class QuotaExceededError extends LogkvError {
  override readonly code = "quota_exceeded";
}

/** The client was closed. */
export class ClientClosedError extends LogkvError {
  override readonly code = "client_closed";
}

/** Some writes of `putMany` failed. Each key is in either `commits` or `errors`. */
export class PartialWriteError extends LogkvError {
  override readonly code = "partial_write";
  declare commits: Map<string, Commit>;
  declare errors: Map<string, LogkvError>;
}

/** Returns whether `outcome` may be specific to a node, which the next attempt therefore avoids. */
export function isNodeFailure(outcome: unknown): boolean {
  return outcome instanceof UnavailableError || outcome instanceof OutcomeUnknownError;
}

/** Returns whether `outcome` is an error after which another attempt can succeed. */
export function isTransientError(outcome: unknown): boolean {
  return (
    isNodeFailure(outcome) ||
    outcome instanceof ThrottledError ||
    outcome instanceof SlowSubscriberError
  );
}

/** Returns `error`, or throws it if it is another kind, such as the reason of an abort. */
export function requireLogkvError(error: unknown): LogkvError {
  if (error instanceof LogkvError) return error;
  throw error;
}
