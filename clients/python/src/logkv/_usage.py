"""The tenants' usage and limits, as the operator's calls return them."""

import dataclasses
from dataclasses import dataclass
from datetime import datetime, timedelta

from logkv._types import decode_time, encode_point
from logkv.v1 import admin_pb2 as admin

Time = str | datetime | timedelta
"""RFC 3339, a time with a zone, or a negative duration from now."""


@dataclass(slots=True)
class TenantUsage:
    """What one tenant has used in a period. `incarnation` counts earlier tenants of its name."""

    tenant: str
    write_count: int
    written_bytes: int
    read_count: int
    read_bytes: int
    watch_event_count: int
    size_bytes: int
    incarnation: int
    is_deleted: bool


@dataclass(slots=True)
class Usage:
    """The usage in whole UTC hours. `is_final` says whether it can no longer change."""

    tenants: list[TenantUsage]
    from_time: datetime
    to_time: datetime
    is_final: bool
    counted_txid: int


@dataclass(slots=True)
class TenantLimits:
    """A tenant's limits. `None` is unlimited."""

    writes_per_s: int | None = None
    reads_per_s: int | None = None
    watch_count: int | None = None
    storage_bytes: int | None = None


def encode_time(time: Time | None) -> str:
    if isinstance(time, int):
        raise TypeError(f"time is {time!r}; expected a str, datetime or timedelta")
    point = encode_point(time)
    return "" if point is None else point.time


def decode_usage(pages: list[admin.GetUsageResponse]) -> Usage:
    names, first = [field.name for field in dataclasses.fields(TenantUsage)], pages[0]
    rows = (row for page in pages for row in page.tenants)
    return Usage(
        [TenantUsage(*[getattr(row, name) for name in names]) for row in rows],
        decode_time(first.from_time_us),
        decode_time(first.to_time_us),
        first.is_final,
        first.counted_txid,
    )
