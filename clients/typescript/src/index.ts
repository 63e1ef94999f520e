/** The client of logkv, a versioned key-value store. */

export type * from "./admin/types.js";
export { Client } from "./client.js";
export {
  ClientClosedError,
  ConditionFailedError,
  DataCorruptError,
  FutureTxidError,
  HistoryExpiredError,
  InvalidArgumentError,
  LogkvError,
  OutcomeUnknownError,
  PartialWriteError,
  PermissionDeniedError,
  QuotaExceededError,
  RequestIdExpiredError,
  SlowSubscriberError,
  ThrottledError,
  TooLargeError,
  UnauthenticatedError,
  UnavailableError,
} from "./errors.js";
export type { Stream } from "./streams/stream.js";
export type * from "./types.js";
