"""One exception class for each error code."""

from collections.abc import Mapping
from typing import ClassVar
from uuid import UUID

from grpclib.const import Status
from grpclib.exceptions import GRPCError

from logkv._types import Commit, Point
from logkv.v1 import logkv_pb2 as v1


class LogkvError(Exception):
    """The base class. `code` is the same in every interface."""

    code: ClassVar[str] = "unspecified"
    resume_txid: Point | None = None
    """If the error ends a watch or a replay, the `after` that continues it: a txid, or the
    caller's own `after` if the stream was refused at its start."""
    is_position_refused = False
    """Whether the node lacks what this client has seen: its store is another, or was restored."""


class InvalidArgumentError(LogkvError):
    """The request is malformed and was not applied."""

    code = "invalid_argument"


class TooLargeError(LogkvError):
    """The request is past a size limit and was not applied."""

    code = "too_large"


class UnauthenticatedError(LogkvError):
    """The token is malformed, expired or revoked."""

    code = "unauthenticated"


class PermissionDeniedError(LogkvError):
    """The token does not cover the tenant, the key or the operation."""

    code = "permission_denied"


class RequestIdExpiredError(LogkvError):
    """The request ID is too old to deduplicate. History shows whether it was applied."""

    code = "request_id_expired"
    txid: int | None = None
    """Set if the write was applied, and the results of its adds are gone."""


class HistoryExpiredError(LogkvError):
    """The point has expired or was skipped. `retention_floor_txid` is the next readable txid."""

    code = "history_expired"
    retention_floor_txid: int
    previous_txid: int | None = None
    """If the store has skipped the txid, the last one before the gap."""
    earliest_time: str | None = None
    """If the point was a time, the earliest one that can be read."""


class ConditionFailedError(LogkvError):
    """A condition does not hold, and the transaction was not applied."""

    code = "condition_failed"
    key: str
    txid: int
    """The version of `key`, or 0 if it is absent."""


class FutureTxidError(LogkvError):
    """The txid is above `committed_txid`."""

    code = "future_txid"
    committed_txid: int


class ThrottledError(LogkvError):
    """Backpressure or a rate limit refused the request. Retry after `retry_after_ms`."""

    code = "throttled"
    retry_after_ms: int = 0
    uncached: bool = False
    """Whether the node refuses only the reads that need its disk or the bucket."""
    is_disk_busy: bool = False
    """Whether its disk has refused the read, which another replica may serve."""
    overloaded: bool = False
    """Whether its disk has been at its capacity for a while, so that the client did not retry."""


class QuotaExceededError(LogkvError):
    """The tenant is over its `storage_bytes`, and the write was not applied. Deletes still work."""

    code = "quota_exceeded"


class UnavailableError(LogkvError):
    """No node answered within the timeout, and the request was not applied."""

    code = "unavailable"


class WatchMovedError(UnavailableError):
    """Ends a watch on a working node, so that it continues on its preferred replica."""


class TlsMismatchError(UnavailableError):
    """A node's certificate or scheme does not match the client's settings."""


class SilentNodeError(UnavailableError):
    """A node did not respond, even to probes."""


class OutcomeUnknownError(LogkvError):
    """The write may have been applied. Repeat it with `request_id` to apply it at most once."""

    code = "outcome_unknown"
    request_id: UUID


class SlowSubscriberError(LogkvError):
    """The node ended a watch that fell behind. The client resumes it."""

    code = "slow_subscriber"


class DataCorruptError(LogkvError):
    """A bucket object that the answer needs is missing or corrupt."""

    code = "data_corrupt"


class ClientClosedError(LogkvError):
    """The client was closed."""

    code = "client_closed"


class PartialWriteError(LogkvError):
    """Some writes of `put_many` failed. Each key is in either `commits` or `errors`."""

    code = "partial_write"
    commits: Mapping[str, Commit]
    errors: Mapping[str, LogkvError]


NODE_FAILURES = (UnavailableError, OutcomeUnknownError)
"""Errors that may be specific to a node, which the next attempt therefore avoids."""

TRANSIENT_ERRORS = (*NODE_FAILURES, ThrottledError, SlowSubscriberError)
"""Errors after which another attempt can succeed."""

_CLASSES_BY_CODE = {
    f"ERROR_CODE_{error_class.code.upper()}": error_class
    for error_class in LogkvError.__subclasses__()
}
_CLASSES_BY_NUMBER = {
    number: _CLASSES_BY_CODE.get(name, LogkvError) for name, number in v1.ErrorCode.items()
}
_CLASSES_BY_STATUS: dict[Status, type[LogkvError]] = {
    Status.UNAUTHENTICATED: UnauthenticatedError,
    Status.PERMISSION_DENIED: PermissionDeniedError,
}


def decode_error(message: v1.Error) -> LogkvError:
    error = _CLASSES_BY_NUMBER.get(message.code, LogkvError)(message.message)
    for field, value in message.ListFields():
        if field.name not in ("code", "message"):
            setattr(error, field.name, UUID(bytes=value) if field.name == "request_id" else value)
    return error


def decode_status(status: GRPCError, url: str) -> LogkvError:
    """Returns the node's error in `status`, or `UnavailableError` if a proxy answered."""
    for detail in status.details.details if status.details else ():
        if detail.type_url.endswith("/logkv.v1.Error"):
            return decode_error(detail.error)
    error_class = _CLASSES_BY_STATUS.get(status.status, UnavailableError)
    return error_class(f"{url} failed with {status.status.name}: {status.message}")
