"""Selects the node for each attempt. Any node answers any request: routing affects only speed."""

import asyncio
import bisect
import contextlib
import itertools
import math
import random
import time
import weakref
from collections.abc import Coroutine, Iterable, Iterator, Sequence, Set
from typing import Any

import xxhash

from logkv._attempts import FailedAttempts
from logkv._balancing import HotTenants, select_url_by_key
from logkv._config import Config, parse_endpoint
from logkv._connection import Connection, ConnectionHooks
from logkv._errors import (
    ClientClosedError,
    InvalidArgumentError,
    LogkvError,
    ThrottledError,
    TlsMismatchError,
    UnauthenticatedError,
    UnavailableError,
)
from logkv._opener import ConnectionOpener
from logkv._process import ProcessKey, get_process_key
from logkv._retry_budget import RetryBudget
from logkv._sockets import AddressCache
from logkv._streams import schedule_callback
from logkv.v1 import logkv_pb2 as v1

_INITIAL_RETRY_DELAY_S = 0.01
_MAX_RETRY_DELAY_S = 1.0
_MIN_TOPOLOGY_INTERVAL_S = 0.2
_FIRST_TOPOLOGY_TIMEOUT_S = 1.0
_TOPOLOGY_PROBE_INTERVAL_S = 5.0
_MAX_CACHED_TENANTS = 1 << 16
_MOVE_PROBABILITY = 1 / 3
"""In each second, so that the watches of a new replica arrive gradually."""
_REPLACEMENT_DELAY_S = 0.3
"""A node that has just found a sequencer reports that on its old connection within this time."""
_ISOLATION_CONFIRMATION_DELAY_S = 0.6
"""Also covers the answers of the other endpoints."""
_ISOLATION_PROBE_INTERVAL_S = 1.0
_BUSY_DISK_DURATION_S = 0.5
"""For this time after its disk has refused a read, a node gets no other node's refused reads."""


def get_retry_delay(retry_count: int, error: LogkvError) -> float:
    """Returns the seconds before the attempt that follows `error` and `retry_count` retries."""
    limit = min(_INITIAL_RETRY_DELAY_S * (1 << min(retry_count, 16)), _MAX_RETRY_DELAY_S)
    requested_delay = error.retry_after_ms / 1000 if isinstance(error, ThrottledError) else 0
    return requested_delay + random.uniform(limit / 2, limit)


class RoutingTable:
    """An immutable map from tenants to URLs."""

    def __init__(
        self,
        seeds: list[str],
        topology: v1.Topology,
        earlier_urls: Set[str] = frozenset(),
        zone: str = "",
    ) -> None:
        """`earlier_urls` are those that earlier topologies have listed."""
        # The token is not sent in plain text if the configuration asks for TLS.
        scheme = "https" if any(url.startswith("https") for url in seeds) else "http"
        urls_by_index: dict[int, str] = {}
        for index, url in enumerate(topology.node_urls):
            with contextlib.suppress(ValueError):
                if (url := parse_endpoint(url)).startswith(scheme):
                    urls_by_index[index] = url
        self.seeds = seeds
        self.listed_urls = set(urls_by_index.values())
        """The nodes in the topology. A seed stays in `urls` without that."""
        self.urls = list(dict.fromkeys([*seeds, *urls_by_index.values()]))
        self.departed_urls = (set(seeds) & earlier_urls) - self.listed_urls
        """Seeds that have left the topology. They may answer probes without having a sequencer."""
        self._current_seeds = [url for url in seeds if url not in self.departed_urls]
        self._current_urls = [url for url in self.urls if url not in self.departed_urls]
        self._first_hashes = [route.first_hash for route in topology.routes]
        self._last_hashes = [first_hash - 1 for first_hash in [*self._first_hashes[1:], 1 << 64]]
        local_indexes = {
            index for index, node in enumerate(topology.nodes) if zone and node.zone == zone
        }

        def convert_indexes(indexes: Iterable[int]) -> list[str]:
            return [urls_by_index[index] for index in indexes if index in urls_by_index]

        self._replica_groups = [
            (
                convert_indexes(index for index in route.node_indexes if index in local_indexes),
                convert_indexes(route.node_indexes),
                convert_indexes(route.slow_node_indexes),
            )
            for route in topology.routes
        ]
        """For each route: its fast replicas in the client's zone, all fast ones, the slow ones."""
        self.preferred_urls: dict[str, str] = {}
        """By tenant: results of `select_url` while every URL is available."""
        self.slow_urls = {url for *_, slow_urls in self._replica_groups for url in slow_urls}
        self._addressed_groups: dict[str, list[list[tuple[str, bytes]]]] = {}
        """By hot tenant: its route's groups that are not empty, with each URL's address."""

    def _get_replica_groups(self, tenant: str) -> tuple[list[str], list[str], list[str]]:
        tenant_hash = xxhash.xxh3_64_intdigest(tenant.encode())
        index = bisect.bisect_right(self._first_hashes, tenant_hash) - 1
        return self._replica_groups[index] if index >= 0 else ([], [], [])

    def is_fast_replica(self, tenant: str, url: str) -> bool:
        return url in self._get_replica_groups(tenant)[1]

    def select_url_by_key(self, tenant: str, key: str, excluded_urls: Set[str]) -> str | None:
        """Selects within the first group that has a replica outside `excluded_urls`."""
        if (groups := self._addressed_groups.get(tenant)) is None:
            if len(self._addressed_groups) >= _MAX_CACHED_TENANTS:
                self._addressed_groups.clear()
            groups = self._addressed_groups[tenant] = [
                [(url, url.partition("://")[2].encode()) for url in urls]
                for urls in filter(None, self._get_replica_groups(tenant))
            ]
        for replicas in groups:
            if excluded_urls:
                replicas = [replica for replica in replicas if replica[0] not in excluded_urls]
            if replicas:
                return select_url_by_key(replicas, key)
        return None

    def _iterate_groups(self, tenant_hash: int) -> Iterator[tuple[list[str], int]]:
        """Yields groups of URLs, the preferred one first, each with the index to start at."""
        index = bisect.bisect_right(self._first_hashes, tenant_hash) - 1
        if index >= 0:
            first_hash, last_hash = self._first_hashes[index], self._last_hashes[index]
            for replicas in filter(None, self._replica_groups[index]):
                # Each replica takes a contiguous part of the shard, as in every other client.
                part_length = (last_hash - first_hash) // len(replicas) + 1
                yield replicas, (tenant_hash - first_hash) // part_length
        yield self._current_seeds, tenant_hash
        yield self._current_urls, tenant_hash

    def select_url(
        self,
        tenant: str,
        unavailable_urls: Set[str],
        failed_urls: Sequence[str] = (),
        isolated_urls: Set[str] = frozenset(),
    ) -> str:
        """Returns the first available URL among the tenant's replicas, the seeds and the rest.

        Each group starts at an index that depends only on the tenant, which therefore stays in
        one node's cache. If all are among a call's `failed_urls`, it returns the one that failed
        first. Seeds that have left the topology follow those, and `isolated_urls` are the last
        choice.
        """
        available_urls = []
        for group, start in self._iterate_groups(xxhash.xxh3_64_intdigest(tenant.encode())):
            for step in range(len(group)):
                url = group[(start + step) % len(group)]
                if url not in unavailable_urls:
                    if url not in failed_urls and url not in isolated_urls:
                        return url
                    available_urls.append(url)

        def get_failure_rank(url: str) -> int:
            return failed_urls.index(url) if url in failed_urls else -1

        def get_rank(url: str) -> tuple[bool, bool, int]:
            return url in isolated_urls, url in self.departed_urls, get_failure_rank(url)

        if available_urls := [*available_urls, *(self.departed_urls - unavailable_urls)]:
            return min(available_urls, key=get_rank)
        return min(random.sample(self.seeds, len(self.seeds)), key=get_failure_rank)


class Router:
    """Owns the connections and background tasks of a client on one event loop."""

    def __init__(self, config: Config) -> None:
        self.config = config
        self.retry_budget = RetryBudget()
        self._table = RoutingTable(config.endpoints, v1.Topology())
        self._connections: dict[str, Connection] = {}
        """Invariant: each has had a response."""
        self._openers: dict[str, ConnectionOpener] = {}
        self._address_cache = AddressCache()
        self._unavailable_urls: set[str] = set()
        """Invariant: each has a task that probes it, and removes it at the first response."""
        self._candidate_urls: set[str] | None = set(config.endpoints)
        """The endpoints without a `TlsMismatchError`. `None` once a node has responded,
        which shows that the client's settings are right."""
        self._replaced_urls: set[str] = set()
        """Each has a task that looks for a node with a sequencer behind it."""
        self._monitored_urls: set[str] = set()
        """Each has reported that it lacks a sequencer, and has a task that probes it."""
        self._isolated_urls: set[str] = set()
        """Those of them that calls avoid, because another node has a sequencer."""
        self._hot_tenants = HotTenants(time.monotonic())
        self._disk_refusal_times: dict[str, float] = {}
        self._topology_version: int | None = None
        self._is_fetching_topology = False
        self._first_fetch = asyncio.Event()
        self._last_tenant = ""
        self._tasks: set[asyncio.Task[None]] = set()
        self._is_closed = False

    def select_url(
        self, tenant: str, attempts: FailedAttempts | None = None, key: str | None = None
    ) -> str:
        """`key` is the first key of a read that may be divided among the replicas."""
        self._last_tenant = tenant
        unavailable_urls = self._unavailable_urls
        failed_urls = self._list_failed_urls(attempts) if attempts else ()
        now = time.monotonic()
        if key is not None and not failed_urls and self._hot_tenants.count_read(tenant, now):
            return self._select_url_by_key(tenant, key)
        return self._table.select_url(tenant, unavailable_urls, failed_urls, self._isolated_urls)

    def _select_url_by_key(self, tenant: str, key: str) -> str:
        excluded_urls = self._unavailable_urls
        if self._isolated_urls:
            excluded_urls = excluded_urls | self._isolated_urls
        return self._table.select_url_by_key(tenant, key, excluded_urls) or self.select_url(tenant)

    def record_disk_refusal(self, tenant: str, url: str) -> bool:
        """Returns whether the replica that follows `url` has a disk that refuses no reads."""
        now = self._disk_refusal_times[url] = time.monotonic()
        other_url = self._table.select_url(
            tenant, self._unavailable_urls, [url], self._isolated_urls
        )
        return (
            now - self._disk_refusal_times.get(other_url, -math.inf) >= _BUSY_DISK_DURATION_S
            and other_url not in self._unavailable_urls
            and self._table.is_fast_replica(tenant, other_url)
        )

    def _list_failed_urls(self, attempts: FailedAttempts) -> list[str]:
        """Omits the URLs whose connection has opened since the call stopped waiting for it."""
        return [
            url
            for url in attempts.urls
            if not (url in attempts.unopened_urls and self._get_open_connection(url))
        ]

    def count_silences(self, attempts: FailedAttempts) -> int:
        """Returns how many of `attempts` found a node silent that now responds.

        Only then may the cause be the call's own data on a slow link.
        """
        return sum(self._get_open_connection(url) is not None for url in attempts.silent_urls)

    def find_open_connection(self, tenant: str, key: str, now: float) -> Connection | None:
        """Returns the connection for a get's first attempt, unless that has to wait for one."""
        urls, self._last_tenant = self._table.preferred_urls, tenant
        if self._hot_tenants.count_read(tenant, now):
            return self._get_open_connection(self._select_url_by_key(tenant, key))
        if (url := urls.get(tenant)) is None:
            if len(urls) >= _MAX_CACHED_TENANTS:
                urls.clear()
            url = urls[tenant] = self._table.select_url(tenant, set())
        if url in self._unavailable_urls or url in self._isolated_urls:
            url = self.select_url(tenant)
        return self._get_open_connection(url)

    def _get_open_connection(self, url: str) -> Connection | None:
        connection = self._connections.get(url)
        return connection if connection is not None and connection.error is None else None

    def should_move_watch(self, tenant: str, url: str) -> bool:
        """Returns whether a watch leaves `url` now, for a preferred replica that has answered."""
        target_url = self._table.select_url(tenant, self._unavailable_urls)
        if target_url == url or not self._table.is_fast_replica(tenant, target_url):
            return False
        target = self._get_open_connection(target_url)
        if target is None or target.lacks_sequencer:
            self._spawn_task(self._probe_url(target_url))
            return False
        return url in self._table.slow_urls or random.random() < _MOVE_PROBABILITY

    async def wait_for_topology(self) -> bool:
        """Waits briefly for the fetch that the first response starts. Returns whether it waited."""
        if self.config.is_direct or self._first_fetch.is_set():
            return False
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(min(_FIRST_TOPOLOGY_TIMEOUT_S, self.config.timeout / 2)):
                await self._first_fetch.wait()
        self._first_fetch.set()
        return True

    def probe_topology(self) -> None:
        """Requests a response, which names the topology's version, on behalf of an idle client."""
        self._spawn_task(self._probe_url(self.select_url(self._last_tenant)))

    async def _probe_url(self, url: str) -> None:
        deadline = time.monotonic() + self.config.timeout
        with contextlib.suppress(LogkvError):
            connection = await self.open_connection(url, deadline)
            await connection.probe_node(deadline, silence_count=0)

    async def open_connection(self, url: str, deadline: float) -> Connection:
        """Returns a connection to `url` on which the node has responded."""
        if self._is_closed:
            raise ClientClosedError("the client is closed")
        try:
            connection = self._get_open_connection(url)
            return connection or await self._get_opener(url).open_connection(deadline)
        except TlsMismatchError as error:
            if self._record_mismatch(url):
                raise InvalidArgumentError(*error.args) from None
            raise

    def _get_opener(self, url: str) -> ConnectionOpener:
        if url not in self._openers:
            self._openers[url] = ConnectionOpener(
                url,
                self.config.timeout,
                lambda: self._create_connection(url),
                self._add_connection,
                lambda error: self._handle_failure(url, error),
            )
        return self._openers[url]

    def _add_connection(self, connection: Connection) -> None:
        self._connections[connection.url], self._candidate_urls = connection, None
        connection.task.add_done_callback(lambda _: self._handle_disconnect(connection))

    def close(self) -> list[asyncio.Task[None]]:
        """Fails every call, and returns the tasks that have yet to end."""
        self._is_closed = True
        self._first_fetch.set()
        for task in self._tasks:
            task.cancel()
        error, tasks = ClientClosedError("the client is closed"), list(self._tasks)
        for connection in self._connections.values():
            connection.close_with(error)
            tasks.append(connection.task)
        for opener in self._openers.values():
            tasks += opener.close_with(error)
        return tasks

    def _record_mismatch(self, url: str) -> bool:
        """Returns whether no retry can succeed."""
        if self._candidate_urls is None:
            return False
        self._candidate_urls.discard(url)
        return not self._candidate_urls

    def _create_connection(self, url: str) -> Connection:
        handled_version: int | None = None

        def handle_version(version: int) -> None:
            nonlocal handled_version
            # Only a change counts: a node without a sequencer repeats a stale version.
            is_known = version in (handled_version, self._topology_version)
            if (is_known and self._topology_version is not None) or self._refresh_topology(url):
                handled_version = version

        def handle_slow_request() -> None:
            other_urls = set(self._table.urls) - self._unavailable_urls - {url}
            if other_urls:
                self._refresh_topology(random.choice(list(other_urls)))

        def may_be_proxy() -> bool:
            return url not in self._table.listed_urls

        def handle_isolation() -> None:
            if url in self._isolated_urls or self._is_closed:
                return
            handle_slow_request()
            if may_be_proxy() and url not in self._replaced_urls:
                self._replaced_urls.add(url)
                self._spawn_task(self._replace_connection(connection))
            if may_be_proxy() and url not in self._monitored_urls:
                self._monitored_urls.add(url)
                self._spawn_task(self._monitor_isolation(url))

        def has_alternative() -> bool:
            urls = (other for other in self._table.urls if other not in self._unavailable_urls)
            claimless_urls = self.config.position.claimless_urls
            return any(other != url and other not in claimless_urls for other in urls)

        hooks = ConnectionHooks(
            handle_version, handle_slow_request, handle_isolation, may_be_proxy, has_alternative
        )
        connection = Connection(url, self.config, self._address_cache, hooks)
        return connection

    async def _monitor_isolation(self, url: str) -> None:
        """Keeps calls off `url`, which reports no sequencer, while another node reports one.

        Such a node answers probes, and holds each request for seconds. The topology reports this
        only of the nodes that it has listed.
        """
        try:
            for other_url in self._table.seeds:
                if other_url != url and other_url not in self._unavailable_urls:
                    self._spawn_task(self._probe_url(other_url))
            await asyncio.sleep(_ISOLATION_CONFIRMATION_DELAY_S)
            while connection := self._find_isolated_connection(url):
                self._isolated_urls.add(url)
                connection.abandon_requests(UnavailableError(f"{url} has no sequencer"))
                self._spawn_task(self._probe_url(url))
                await asyncio.sleep(_ISOLATION_PROBE_INTERVAL_S)
        finally:
            self._isolated_urls.discard(url)
            self._monitored_urls.discard(url)

    def _find_isolated_connection(self, url: str) -> Connection | None:
        """Returns the connection to `url`, if that lacks a sequencer and another does not."""
        connection = self._get_open_connection(url)
        others = map(self._get_open_connection, set(self._table.urls) - self._unavailable_urls)
        has_sequencer = any(other and not other.lacks_sequencer for other in others)
        return connection if connection and connection.lacks_sequencer and has_sequencer else None

    async def _replace_connection(self, old: Connection) -> None:
        """Moves from `old` to a new connection, if only the node behind that has a sequencer."""
        old.record_failure()
        unused = candidate = self._create_connection(old.url)
        try:
            with contextlib.suppress(LogkvError):
                deadline = time.monotonic() + self.config.timeout
                await candidate.probe_node(deadline, silence_count=1)
                await asyncio.sleep(_REPLACEMENT_DELAY_S)
                await old.probe_node(deadline, silence_count=0)
                is_usable = candidate.error is None and not candidate.lacks_sequencer
                if is_usable and old.lacks_sequencer and self._connections.get(old.url) is old:
                    self._add_connection(candidate)
                    unused = old
        finally:
            self._replaced_urls.discard(old.url)
            unused.close_with(UnavailableError(f"the node behind {old.url} has no sequencer"))
            await asyncio.wait([unused.task])

    def _spawn_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    def _handle_disconnect(self, connection: Connection) -> None:
        is_replaced = self._connections[connection.url] is not connection
        if not (is_replaced or connection.is_idle or connection.task.cancelling()):
            self._handle_failure(connection.url, connection.error)

    def _handle_failure(self, url: str, error: LogkvError | None) -> None:
        # A node that refuses the token works. Avoiding it would send the calls to a failed one.
        is_refused = isinstance(error, UnauthenticatedError)
        if not (self._is_closed or is_refused) and url not in self._unavailable_urls:
            self._unavailable_urls.add(url)
            self._spawn_task(self._wait_for_recovery(url))

    async def _wait_for_recovery(self, url: str) -> None:
        for retry_count in itertools.count():
            try:
                await self.open_connection(url, math.inf)
                break
            except LogkvError as error:
                if isinstance(error, UnauthenticatedError) or url not in self._table.urls:
                    break
                if error.is_position_refused and url in self._table.seeds:
                    # If the cluster has restarted, the seed is accepted once these have failed too.
                    for other_url in set(self._table.urls) - self._unavailable_urls:
                        self._spawn_task(self._probe_url(other_url))
                await asyncio.sleep(get_retry_delay(retry_count, error))
        self._unavailable_urls.discard(url)

    def _refresh_topology(self, url: str) -> bool:
        """Returns whether a fetch from `url` has started."""
        if self.config.is_direct or self._is_fetching_topology:
            return False
        self._is_fetching_topology = True
        self._spawn_task(self._fetch_topology(url))
        return True

    async def _fetch_topology(self, url: str) -> None:
        """Replaces the table. After a failure, the next response starts another fetch."""
        try:
            deadline = time.monotonic() + self.config.timeout
            connection = await self.open_connection(url, deadline)
            call = connection.stream_responses(
                "GetTopology", v1.GetTopologyRequest(), v1.Topology, silence_count=0
            )
            async with contextlib.aclosing(call):
                self._apply_topology(await anext(call))
        except LogkvError:
            self._topology_version = None
        self._first_fetch.set()
        await asyncio.sleep(_MIN_TOPOLOGY_INTERVAL_S)
        self._is_fetching_topology = False

    def _apply_topology(self, topology: v1.Topology) -> None:
        """Replaces the table, and retries the requests on nodes that have left it or are slow."""
        if topology.is_stale and self._table.listed_urls:
            # It may be older than the table, and would then move requests to the cut-off nodes.
            return
        previous = self._table
        earlier_urls = previous.listed_urls | previous.departed_urls
        self._table = RoutingTable(self.config.endpoints, topology, earlier_urls, self.config.zone)
        self._topology_version = topology.version
        for url in previous.listed_urls - self._table.listed_urls:
            if connection := self._connections.get(url):
                connection.abandon_requests(UnavailableError(f"{url} has left the topology"))
        for url in self._table.slow_urls - previous.slow_urls:
            self._move_reads(url)

    def _move_reads(self, url: str) -> None:
        """A stalled disk would hold the reads on `url`, although the node answers probes."""
        if connection := self._connections.get(url):
            connection.abandon_reads(
                UnavailableError(f"{url} is slow"),
                lambda tenant: not self._table.is_fast_replica(tenant, url),
            )


class RouterPool:
    """A client's routers: one for each event loop and process, to which its sockets belong."""

    def __init__(self, config: Config) -> None:
        self._config = config
        self._routers_by_loop: dict[tuple[asyncio.AbstractEventLoop, ProcessKey], Router] = {}
        """Threads share it without a lock, so each access is one atomic operation."""
        self._is_closed = False

    def get_router(self) -> Router:
        """Returns the router of the running event loop."""
        key = asyncio.get_running_loop(), get_process_key()
        router = self._routers_by_loop.get(key)
        if router is None:
            router = self._routers_by_loop[key] = Router(self._config)
            if not self._config.is_direct:
                self._schedule_topology_probe(key)
            for loop, process_key in self._routers_by_loop.copy():
                if loop.is_closed():
                    self._routers_by_loop.pop((loop, process_key), None)
        if self._is_closed:
            router.close()
        return router

    async def close(self) -> None:
        """Closes every router, and waits for that of the running event loop."""
        self._is_closed = True
        for (loop, _), router in self._routers_by_loop.copy().items():
            schedule_callback(loop, router.close)
        await asyncio.gather(*self.get_router().close(), return_exceptions=True)

    def _schedule_topology_probe(self, key: tuple[asyncio.AbstractEventLoop, ProcessKey]) -> None:
        """The probes end with the pool, also that of a client which is dropped and never closed."""
        (loop, process_key), get_pool = key, weakref.ref(self)

        def handle_timer() -> None:
            pool = get_pool()
            if pool is not None and not pool._is_closed and process_key == get_process_key():
                pool._routers_by_loop[key].probe_topology()
                pool._schedule_topology_probe(key)

        loop.call_later(_TOPOLOGY_PROBE_INTERVAL_S, handle_timer)
