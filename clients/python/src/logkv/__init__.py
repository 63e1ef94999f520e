"""Client for logkv, a versioned key-value store.

with logkv.Client("http://127.0.0.1:7480", token, tenant="acme") as client:
    commit = client.put("users/1", "Ada")
    entry = client.get("users/1", as_of=commit.txid)
"""

from logkv._admin import AdminEvent, NodeDrain, Retention, TenantActivity, TokenSummary
from logkv._async_client import AsyncClient
from logkv._errors import (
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
    ThrottledError,
    TooLargeError,
    UnauthenticatedError,
    UnavailableError,
)
from logkv._streams import AsyncStream
from logkv._sync_client import Client, Stream
from logkv._types import (
    Add,
    Aggregate,
    Change,
    Commit,
    Difference,
    Digest,
    Entry,
    Point,
    PublicKey,
    Transaction,
    Value,
)
from logkv._usage import TenantLimits, TenantUsage, Usage

__all__ = [
    "Add",
    "AdminEvent",
    "Aggregate",
    "AsyncClient",
    "AsyncStream",
    "Change",
    "Client",
    "ClientClosedError",
    "Commit",
    "ConditionFailedError",
    "DataCorruptError",
    "Difference",
    "Digest",
    "Entry",
    "FutureTxidError",
    "HistoryExpiredError",
    "InvalidArgumentError",
    "LogkvError",
    "NodeDrain",
    "OutcomeUnknownError",
    "PartialWriteError",
    "PermissionDeniedError",
    "Point",
    "PublicKey",
    "QuotaExceededError",
    "RequestIdExpiredError",
    "Retention",
    "Stream",
    "TenantActivity",
    "TenantLimits",
    "TenantUsage",
    "ThrottledError",
    "TokenSummary",
    "TooLargeError",
    "Transaction",
    "UnauthenticatedError",
    "UnavailableError",
    "Usage",
    "Value",
]
