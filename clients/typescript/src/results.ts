/** Converts gRPC messages to the public types. */

import * as errors from "./errors.js";
import * as v1 from "./generated/logkv/v1/logkv.js";
import type { Commit, Difference, Entry, FeedTransaction, Transaction } from "./types.js";

const ERROR_CLASSES: Partial<Record<v1.ErrorCode, typeof errors.LogkvError>> = {
  [v1.ErrorCode.ERROR_CODE_INVALID_ARGUMENT]: errors.InvalidArgumentError,
  [v1.ErrorCode.ERROR_CODE_TOO_LARGE]: errors.TooLargeError,
  [v1.ErrorCode.ERROR_CODE_UNAUTHENTICATED]: errors.UnauthenticatedError,
  [v1.ErrorCode.ERROR_CODE_PERMISSION_DENIED]: errors.PermissionDeniedError,
  [v1.ErrorCode.ERROR_CODE_REQUEST_ID_EXPIRED]: errors.RequestIdExpiredError,
  [v1.ErrorCode.ERROR_CODE_HISTORY_EXPIRED]: errors.HistoryExpiredError,
  [v1.ErrorCode.ERROR_CODE_CONDITION_FAILED]: errors.ConditionFailedError,
  [v1.ErrorCode.ERROR_CODE_FUTURE_TXID]: errors.FutureTxidError,
  [v1.ErrorCode.ERROR_CODE_THROTTLED]: errors.ThrottledError,
  [v1.ErrorCode.ERROR_CODE_UNAVAILABLE]: errors.UnavailableError,
  [v1.ErrorCode.ERROR_CODE_OUTCOME_UNKNOWN]: errors.OutcomeUnknownError,
  [v1.ErrorCode.ERROR_CODE_SLOW_SUBSCRIBER]: errors.SlowSubscriberError,
  [v1.ErrorCode.ERROR_CODE_DATA_CORRUPT]: errors.DataCorruptError,
  [v1.ErrorCode.ERROR_CODE_QUOTA_EXCEEDED]: errors.QuotaExceededError,
};

export function decodeError({ code, message, ...details }: v1.Error): errors.LogkvError {
  const error = new (ERROR_CLASSES[code] ?? errors.LogkvError)(message);
  const requestId = details.requestId && decodeRequestId(details.requestId);
  const entries = Object.entries({ ...details, requestId });
  return Object.assign(
    error,
    Object.fromEntries(entries.filter(([, value]) => value !== undefined)),
  );
}

export function decodeRequestId(bytes: Buffer): string {
  return bytes.toString("hex").replace(/^(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
}

export function decodeTime(timeUs: number): Date {
  return new Date(Math.ceil(timeUs / 1000));
}

export function decodeEntry({ key, value, txid }: v1.Entry): Entry {
  return { key, value, txid };
}

export function decodeCommit({ txid, commitTimeUs, results }: v1.WriteResponse): Commit {
  return {
    txid,
    commitTime: decodeTime(commitTimeUs),
    results: new Map(results.map(({ key, value }) => [key, BigInt(value)])),
  };
}

export function decodeTransaction(message: v1.Transaction): Transaction {
  return {
    txid: message.txid,
    commitTime: decodeTime(message.commitTimeUs),
    requestId: decodeRequestId(message.requestId),
    writer: message.writer,
    changes: message.changes.map(({ key, value, ttlMs }) => ({ key, value, ttlMs })),
  };
}

export function decodeFeedTransaction(message: v1.Transaction): FeedTransaction {
  const { tenant, isTenantDeletion, isExpired } = message;
  return Object.assign(decodeTransaction(message), { tenant, isTenantDeletion, isExpired });
}

export function decodeDifference({ key, from, to }: v1.Difference): Difference {
  return {
    key,
    old: from && decodeEntry({ key, ...from }),
    new: to && decodeEntry({ key, ...to }),
  };
}
