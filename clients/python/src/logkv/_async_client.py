"""The asyncio client, which implements every operation."""

import copy
import os
import time
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, Self
from uuid import UUID

from logkv._admin import AdminCalls
from logkv._aggregates import read_aggregate
from logkv._batch_get import read_entries
from logkv._config import load_config, require_setting
from logkv._connection import MAX_SHARED_GET_LENGTH
from logkv._errors import LogkvError, PartialWriteError, UnavailableError
from logkv._pages import (
    generate_change_pages,
    generate_diff_pages,
    generate_reverse_history_pages,
    generate_scan_pages,
)
from logkv._requests import FailedAttempt, execute_request, execute_requests
from logkv._routing import Router, RouterPool
from logkv._streams import AsyncStream, open_stream
from logkv._types import (
    Add,
    Aggregate,
    Commit,
    Difference,
    Digest,
    Duration,
    Entry,
    Point,
    Transaction,
    Value,
    decode_commit,
    decode_digest,
    decode_entry,
    encode_add,
    encode_point,
    encode_selector,
    encode_ttl,
    encode_value,
    load_mapping,
)
from logkv.v1 import logkv_pb2 as v1

DEFAULT_TIMEOUT_S = 15.0
"""Longer than the 10 s for which a node waits for a handoff."""
_DEFAULT_PAGE_SIZE = 1000


class AsyncClient(AdminCalls):
    """A client for one tenant. It connects at the first call on each event loop.

    Args:
        endpoint: One or more compute nodes or load balancers. Defaults to `LOGKV_ENDPOINT`.
        token: The bearer token. Defaults to `LOGKV_TOKEN`.
        tenant: Defaults to `LOGKV_TENANT`.
        timeout: The limit in seconds on one request with all its retries.
        ca_certificate: The PEM file of the certificate authorities that `https` trusts. Defaults to
            `LOGKV_CA_CERTIFICATE`, then to the system's.
        is_direct: Contacts only `endpoint`, and not the other nodes that the cluster advertises.
        zone: The zone whose replicas are preferred. Defaults to `LOGKV_ZONE`.
    """

    def __init__(
        self,
        endpoint: str | Sequence[str] | None = None,
        token: str | None = None,
        *,
        tenant: str | None = None,
        timeout: float = DEFAULT_TIMEOUT_S,
        ca_certificate: str | os.PathLike[str] | None = None,
        is_direct: bool = False,
        zone: str | None = None,
    ) -> None:
        config = load_config(endpoint, token, timeout, ca_certificate, is_direct, zone)
        self._routers = RouterPool(config)
        self.tenant = require_setting("tenant") if tenant is None else tenant

    def with_tenant(self, tenant: str) -> Self:
        """Returns a client for `tenant` that shares these connections. Closing one closes all."""
        client = copy.copy(self)
        client.tenant = tenant
        return client

    async def get(self, key: str, *, as_of: Point | None = None) -> Entry | None:
        """Returns the version of `key` at `as_of`, by default the latest, or `None`."""
        router, tenant, attempt = self._routers.get_router(), self.tenant, None
        point = None if as_of is None else encode_point(as_of)
        start_time = time.monotonic()
        connection = router.find_open_connection(tenant, key, start_time)
        # A get that succeeds at once does not pay for the retry loop.
        if connection is not None and len(key) + len(tenant) <= MAX_SHARED_GET_LENGTH:
            router.retry_budget.record_requests(1, start_time)
            outcome = await connection.start_get(tenant, key, point)
            if not isinstance(outcome, LogkvError):
                return decode_entry(key, outcome)
            attempt = FailedAttempt(connection.url, start_time, outcome)
        request = v1.Request(get=v1.GetRequest(tenant=tenant, key=key, as_of=point))
        return decode_entry(key, (await execute_request(router, tenant, request, attempt)).get)

    async def get_many(
        self, keys: Iterable[str], *, as_of: Point | None = None
    ) -> dict[str, Entry]:
        """Reads any number of `keys` from one snapshot, and returns those that have a value."""
        entries = await read_entries(
            self._router, self.tenant, _list_keys(keys), encode_point(as_of)
        )
        return {entry.key: entry for entry in entries}

    async def put(
        self,
        key: str,
        value: Value,
        *,
        if_txid: int | None = None,
        ttl: Duration | None = None,
        request_id: UUID | None = None,
    ) -> Commit:
        """Writes `key`. `if_txid` requires that version, or with 0 that the key is absent.

        With `ttl`, the store deletes this version after that time, unless it is replaced.
        """
        if if_txid is None and ttl is None and request_id is None:
            return decode_commit((await self._execute_request(self._create_put(key, value))).write)
        conditions = None if if_txid is None else {key: if_txid}
        return await self.transact(
            {key: value}, conditions=conditions, ttl=ttl, request_id=request_id
        )

    async def add(
        self,
        key: str,
        delta: int = 1,
        *,
        min: int | None = None,
        max: int | None = None,
        ttl: Duration | None = None,
        request_id: UUID | None = None,
    ) -> int:
        """Adds `delta` to the decimal integer in `key`, or to 0, and returns the result.

        Raises:
            ConditionFailedError: The result is out of bounds, or the value is not an integer.
        """
        adds = {key: Add(delta, min, max)}
        return (await self.transact(adds=adds, ttl=ttl, request_id=request_id)).results[key]

    async def put_many(self, values: Mapping[str, Value]) -> dict[str, Commit]:
        """Writes each key in a transaction of its own, in no particular order.

        Raises:
            PartialWriteError: Some writes failed. It has the outcome of each key.
        """
        keys = list(values)
        requests = (self._create_put(key, values[key]) for key in keys)
        outcomes = await execute_requests(self._router, self.tenant, requests)
        commits: dict[str, Commit] = {}
        errors: dict[str, LogkvError] = {}
        for key, outcome in zip(keys, outcomes, strict=True):
            if isinstance(outcome, LogkvError):
                errors[key] = outcome
            else:
                commits[key] = decode_commit(outcome.write)
        if errors:
            key, cause = next(iter(errors.items()))
            error = PartialWriteError(f"{len(errors)} of {len(keys)} puts failed; {key!r}: {cause}")
            error.commits, error.errors = commits, errors
            raise error from cause
        return commits

    async def delete(
        self, key: str, *, if_txid: int | None = None, request_id: UUID | None = None
    ) -> Commit:
        """Deletes `key`. Its earlier versions stay readable until the retention passes."""
        conditions = None if if_txid is None else {key: if_txid}
        return await self.transact(deletes=[key], conditions=conditions, request_id=request_id)

    async def transact(
        self,
        puts: Mapping[str, Value] | None = None,
        deletes: Iterable[str] = (),
        *,
        adds: Mapping[str, int | Add] | None = None,
        conditions: Mapping[str, int] | None = None,
        unchanged_since: Mapping[str, int] | None = None,
        ttl: Duration | Mapping[str, Duration] | None = None,
        request_id: UUID | None = None,
    ) -> Commit:
        """Applies `puts`, `deletes` and `adds` under one txid.

        `conditions` maps keys to their required versions, where 0 requires an absent key.
        `unchanged_since` maps prefixes to the txid, such as a scan's, after which no key under them
        may have been put or deleted.
        `ttl` is the time to live of every put and add, or maps some of their keys to one.
        `request_id` repeats a write that raised `OutcomeUnknownError`.
        """
        # Filled in place, because a constructor copies the messages that it takes.
        message = v1.Request()
        request = message.transact
        request.tenant, request.request_id = self.tenant, request_id.bytes if request_id else b""
        for key, txid in load_mapping(conditions or {}).items():
            # Assigned, because the constructor would read `None` as 0.
            request.conditions.add(key=key).txid = txid
        for prefix, txid in load_mapping(unchanged_since or {}).items():
            request.conditions.add(prefix=prefix, unchanged_since=txid)
        puts, adds = load_mapping(puts or {}), load_mapping(adds or {})
        ttls = load_mapping(ttl) if isinstance(ttl, Mapping) else dict.fromkeys([*puts, *adds], ttl)
        if unknown_keys := ttls.keys() - puts.keys() - adds.keys():
            raise ValueError(f"ttl names {sorted(unknown_keys)}; expected keys of puts or adds")
        for key, value in puts.items():
            request.mutations.add(
                key=key, value=encode_value(value), ttl_ms=encode_ttl(ttls.get(key))
            )
        for key, add in adds.items():
            request.mutations.add(add=encode_add(key, add), ttl_ms=encode_ttl(ttls.get(key)))
        for key in _list_keys(deletes):
            request.mutations.add(key=key)
        return decode_commit((await self._execute_request(message)).write)

    async def scan(
        self,
        prefix: str = "",
        *,
        as_of: Point | None = None,
        start_after: str = "",
        end_before: str = "",
        reverse: bool = False,
        keys_only: bool = False,
        page_size: int = _DEFAULT_PAGE_SIZE,
    ) -> AsyncStream[Entry]:
        """Iterates over one snapshot in key order, or with `reverse` from the highest key.

        `start_after` is the lower bound and `end_before` the upper one in both directions, and both
        are exclusive. With `keys_only`, each value is empty.
        """
        request = self._create_scan(prefix, as_of, page_size)
        request.start_after, request.keys_only = start_after, keys_only
        request.end_before, request.reverse = end_before, reverse
        return await open_stream(generate_scan_pages(self._router, request, _decode_entries))

    async def list_prefixes(
        self, prefix: str = "", *, delimiter: str = "/", as_of: Point | None = None
    ) -> AsyncStream[str]:
        """Iterates over the distinct key prefixes that end at the next `delimiter`."""
        request = self._create_scan(prefix, as_of, _DEFAULT_PAGE_SIZE)
        request.delimiter, request.keys_only = delimiter, True
        pages = generate_scan_pages(self._router, request, lambda page: list(page.prefixes))
        return await open_stream(pages)

    async def diff(
        self,
        prefix: str = "",
        *,
        old: Point,
        new: Point | None = None,
        page_size: int = _DEFAULT_PAGE_SIZE,
    ) -> AsyncStream[Difference]:
        """Iterates over the keys that differ between `old` and `new`, by default the latest."""
        points: dict[str, Any] = {"from": encode_point(old), "to": encode_point(new)}
        request = v1.DiffRequest(tenant=self.tenant, prefix=prefix, limit=page_size, **points)
        return await open_stream(generate_diff_pages(self._router, request))

    async def aggregate(
        self, prefix: str = "", *, as_of: Point | None = None, sum: str | None = None
    ) -> Aggregate:
        """Counts the keys under `prefix` at one snapshot, on the node.

        `sum` is a JSON pointer, such as `"/total"`, to a number in each value. The empty pointer
        takes the value itself.
        """
        request = v1.AggregateRequest(
            tenant=self.tenant, prefix=prefix, as_of=encode_point(as_of), sum=sum
        )
        return await read_aggregate(self._router, request)

    async def history(
        self,
        prefix: str | None = None,
        *,
        key: str | None = None,
        after: Point | None = None,
        through: Point | None = None,
        reverse: bool = False,
        limit: int | None = None,
    ) -> AsyncStream[Transaction]:
        """Replays transactions in txid order, by default from the retention floor to the latest.

        `after` is exclusive and `through` is inclusive. With `reverse`, it returns the newest
        first, and at most `limit`.
        """
        fields: dict[str, Any] = {
            "tenant": self.tenant,
            "selector": encode_selector(prefix, key),
            "after": encode_point(after),
            "through": encode_point(through),
        }
        if limit is not None and (not reverse or type(limit) is not int or limit < 1):
            raise ValueError(f"limit is {limit!r}; expected a positive int, with reverse=True")
        if reverse:
            first_request = v1.ReverseHistoryRequest(**fields)
            pages = generate_reverse_history_pages(self._router, first_request, limit)
            return await open_stream(pages)
        request = v1.HistoryRequest(**fields)
        return await open_stream(generate_change_pages(self._router, request, after))

    async def digest(
        self, prefix: str = "", *, after: Point | None = None, through: Point | None = None
    ) -> Digest:
        """Returns the signed digest of the transactions that `history` would replay."""
        request = v1.HistoryRequest(
            tenant=self.tenant,
            selector=encode_selector(prefix, None),
            after=encode_point(after),
            through=encode_point(through),
            digest=v1.DigestOptions(omits_transactions=True),
        )
        async with await open_stream(generate_change_pages(self._router, request, after)) as pages:
            while not pages.is_finished:
                await pages.read_batch()
        if not request.HasField("digest"):
            raise UnavailableError(
                "a node of release 0.5 has served the range, and signs no digest"
            )
        return decode_digest(request.digest.previous)

    async def watch(
        self, prefix: str | None = None, *, key: str | None = None, after: Point | None = None
    ) -> AsyncStream[Transaction]:
        """Follows transactions after `after`, by default the latest txid, without gaps or repeats.

        The watch has started when this returns, and it resumes by itself after any outage.
        """
        request = v1.WatchRequest(
            tenant=self.tenant, selector=encode_selector(prefix, key), after=encode_point(after)
        )
        return await open_stream(generate_change_pages(self._router, request, after))

    async def changes(
        self, partition: str = "0/1", *, after: Point | None = None, through: Point | None = None
    ) -> AsyncStream[Transaction]:
        """Follows the transactions of all tenants in `partition`, such as `"3/8"`, in txid order.

        It needs a token for all tenants, and ignores the client's tenant. It starts and resumes
        like `watch`, or with `through` like `history`.
        """
        request = v1.ChangesRequest(
            partition=partition, after=encode_point(after), through=encode_point(through)
        )
        return await open_stream(generate_change_pages(self._router, request, after))

    async def snapshot_then_follow(
        self, prefix: str = ""
    ) -> tuple[dict[str, Entry], AsyncStream[Transaction]]:
        """Returns the entries under `prefix`, and a watch that starts exactly at their snapshot."""
        scan = await self.scan(prefix)
        entries = {entry.key: entry async for entry in scan}
        return entries, await self.watch(prefix, after=scan.txid)

    async def close(self) -> None:
        """Closes the connections. Calls in progress and open streams then raise."""
        await self._routers.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    @property
    def _router(self) -> Router:
        return self._routers.get_router()

    async def _execute_request(self, request: v1.Request) -> v1.Response:
        return await execute_request(self._router, self.tenant, request)

    def _create_put(self, key: str, value: Value) -> v1.Request:
        return v1.Request(put={"tenant": self.tenant, "key": key, "value": encode_value(value)})

    def _create_scan(self, prefix: str, as_of: Point | None, limit: int) -> v1.ScanRequest:
        return v1.ScanRequest(
            tenant=self.tenant, prefix=prefix, as_of=encode_point(as_of), limit=limit
        )


def _decode_entries(page: v1.ScanResponse) -> Iterable[Entry]:
    return (Entry(item.key, item.value, item.txid) for item in page.items)


def _list_keys(keys: Iterable[str]) -> list[str]:
    if isinstance(keys, str):
        raise TypeError(f"keys is the string {keys!r}; expected a list of keys")
    return list(keys)
