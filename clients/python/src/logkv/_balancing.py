"""Divides a hot tenant's reads among its replicas by key, so that each row stays in one cache.

The thresholds and the hash function are those of the Rust client (journal/read-balancing.md).
"""

from collections.abc import Iterable

from xxhash import xxh3_64_intdigest

from logkv.v1 import logkv_pb2 as v1

_WINDOW_S = 0.1
_HOT_READS_PER_S = 5000
"""A tenant is hot from this rate, until it falls below half of it."""


class HotTenants:
    """Finds the tenants with a high read rate. It holds the tenants of one window."""

    def __init__(self, now: float) -> None:
        self._window_start = now
        self._read_counts: dict[str, int] = {}
        self._hot_tenants: set[str] = set()

    def count_read(self, tenant: str, now: float) -> bool:
        """Counts one read, and returns whether `tenant` is hot."""
        if now - self._window_start >= _WINDOW_S:
            self._start_window(now)
        read_counts = self._read_counts
        read_counts[tenant] = read_counts.get(tenant, 0) + 1
        return tenant in self._hot_tenants

    def _start_window(self, now: float) -> None:
        hot_count = _HOT_READS_PER_S * (now - self._window_start)
        self._hot_tenants = {
            tenant
            for tenant, read_count in self._read_counts.items()
            if read_count >= (hot_count / 2 if tenant in self._hot_tenants else hot_count)
        }
        self._window_start, self._read_counts = now, {}


def select_url_by_key(replicas: Iterable[tuple[str, bytes]], key: str) -> str | None:
    """Takes each replica's URL and address. Rendezvous hashing moves few keys when they change."""
    key_hash, best_score, best_url = xxh3_64_intdigest(str(key).encode()), -1, None
    for url, address in replicas:
        if (score := xxh3_64_intdigest(address, key_hash)) > best_score:
            best_score, best_url = score, url
    return best_url


def get_first_key(request: v1.Request) -> str | None:
    """Returns `None` for a write, a diff and a scan's later pages, which stay on one replica."""
    match request.WhichOneof("operation"):
        case "get":
            return request.get.key
        case "batch_get" if request.batch_get.keys:
            return request.batch_get.keys[0]
        case "scan" if not request.scan.cursor:
            return max(request.scan.start_after, request.scan.prefix)
    return None
