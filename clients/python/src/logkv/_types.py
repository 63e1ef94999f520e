"""The public value types, and their conversion from and to gRPC messages."""

from collections.abc import Mapping
from dataclasses import dataclass, field, fields
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from typing import TypeAlias, TypeVar
from uuid import UUID

from logkv.v1 import logkv_pb2 as v1

T = TypeVar("T")

Point: TypeAlias = int | str | datetime | timedelta
"""A txid, or a time: RFC 3339, `"-24h"`, an aware `datetime`, or a negative `timedelta`."""

Value: TypeAlias = bytes | bytearray | memoryview | str
"""A value to write. A `str` is stored as UTF-8."""

Duration: TypeAlias = float | timedelta
"""A number is in seconds."""

_UNIX_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)


@dataclass(slots=True)
class Entry:
    """One version of a key. `txid` is the transaction that wrote it."""

    key: str
    value: bytes
    txid: int


@dataclass(slots=True)
class Commit:
    """The result of a write. `results` has the value that each add wrote."""

    txid: int
    commit_time: datetime
    results: dict[str, int] = field(default_factory=dict)


@dataclass(slots=True)
class Add:
    """An add whose result must be from `min` to `max`, inclusive."""

    delta: int
    min: int | None = None
    max: int | None = None


@dataclass(slots=True)
class Change:
    """A put, or a delete if `value` is `None`. `ttl` is the time to live of a put, in seconds."""

    key: str
    value: bytes | None
    ttl: float | None = None


@dataclass(slots=True)
class Transaction:
    """A committed transaction with its matching changes. `writer` identifies a token.

    Only the feed of all tenants sets `tenant` and the two flags. With either flag there are no
    changes: the tenant was deleted, or its own retention has passed the transaction.
    """

    txid: int
    commit_time: datetime
    request_id: UUID
    writer: str
    changes: list[Change]
    tenant: str = ""
    is_tenant_deletion: bool = False
    is_expired: bool = False


@dataclass(slots=True)
class Difference:
    """A key whose value differs between two points. A side is `None` where it has no value."""

    key: str
    old: Entry | None
    new: Entry | None


@dataclass(slots=True)
class Aggregate:
    """The totals of the keys under a prefix at `read_txid`.

    `sum` is exact: an `int` if it has no fraction, and `None` if none was requested.
    `skipped_count` of the `count` values have no number at its pointer.
    """

    read_txid: int
    count: int
    size_bytes: int
    sum: int | Decimal | None
    skipped_count: int


@dataclass(slots=True)
class Digest:
    """A signed statement of the transactions under `prefix` in a txid range."""

    tenant: str
    prefix: str
    after_txid: int
    through_txid: int
    transaction_count: int
    sha256: str
    key_id: str
    signature: str


@dataclass(slots=True)
class PublicKey:
    """An Ed25519 key that verifies digests, in hexadecimal."""

    key_id: str
    public_key: str


def encode_point(point: Point | None) -> v1.Point | None:
    match point:
        case None:
            return None
        case int() if not isinstance(point, bool):
            return v1.Point(txid=point)
        case str():
            return v1.Point(time=point)
        case datetime():
            if point.utcoffset() is None:
                raise ValueError(f"time {point} has no time zone; use datetime.now(UTC), say")
            return v1.Point(time=point.astimezone(UTC).isoformat())
        case timedelta():
            if point > timedelta(0):
                raise ValueError(f"relative time {point} is in the future; expected a negative one")
            return v1.Point(time=f"-{-point // timedelta(microseconds=1)}us")
    raise TypeError(f"point is {point!r}; expected an int, str, datetime or timedelta")


def encode_value(value: Value) -> bytes:
    if isinstance(value, str):
        return value.encode()
    if isinstance(value, bytes | bytearray | memoryview):
        return bytes(value)
    raise TypeError(f"value has type {type(value).__name__}; expected bytes or str")


def encode_ttl(ttl: Duration | None) -> int | None:
    """Returns milliseconds, rounded up."""
    if ttl is None:
        return None
    duration = ttl if isinstance(ttl, timedelta) else timedelta(seconds=ttl)
    if duration <= timedelta(0):
        raise ValueError(f"ttl is {ttl}; expected a positive duration")
    return -(-duration // timedelta(milliseconds=1))


def encode_add(key: str, add: int | Add) -> v1.Add:
    add = add if isinstance(add, Add) else Add(add)
    message = v1.Add(key=key, min=add.min, max=add.max)
    # Assigned, because the constructor would read `None` as 0.
    message.delta = add.delta
    return message


def encode_selector(prefix: str | None, key: str | None) -> v1.Selector:
    if key is None:
        return v1.Selector(prefix=prefix or "")
    if prefix is not None:
        raise ValueError(f"prefix {prefix!r} and key {key!r} are both set; expected at most one")
    return v1.Selector(key=key)


def decode_entry(key: str, response: v1.GetResponse) -> Entry | None:
    return Entry(key, response.value, response.txid) if response.HasField("value") else None


def decode_commit(response: v1.WriteResponse) -> Commit:
    results = {result.key: result.value for result in response.results}
    return Commit(response.txid, decode_time(response.commit_time_us), results)


def decode_transaction(message: v1.Transaction) -> Transaction:
    changes = [
        Change(
            change.key,
            change.value or (b"" if change.HasField("value") else None),
            change.ttl_ms / 1000 or None,
        )
        for change in message.changes
    ]
    commit_time, request_id = decode_time(message.commit_time_us), UUID(bytes=message.request_id)
    return Transaction(message.txid, commit_time, request_id, message.writer, changes)


def decode_feed_transaction(message: v1.Transaction) -> Transaction:
    transaction = decode_transaction(message)
    transaction.tenant = message.tenant
    if not transaction.changes:
        transaction.is_tenant_deletion = message.is_tenant_deletion
        transaction.is_expired = message.is_expired
    return transaction


def decode_digest(message: v1.Digest) -> Digest:
    return Digest(*(getattr(message, each.name) for each in fields(Digest)))


def decode_difference(message: v1.Difference) -> Difference:
    # `from` is a Python keyword. An absent side reads as txid 0, which no version has.
    key, old, new = message.key, getattr(message, "from"), message.to
    return Difference(
        key,
        Entry(key, old.value, txid) if (txid := old.txid) else None,
        Entry(key, new.value, txid) if (txid := new.txid) else None,
    )


def decode_time(time_us: int) -> datetime:
    return _UNIX_EPOCH + timedelta(microseconds=time_us)


def load_mapping(mapping: Mapping[str, T]) -> dict[str, T]:
    """Reads each value by its key. `dict()`, `items()` and `get()` bypass a `dict` subclass."""
    return {key: mapping[key] for key in mapping}
