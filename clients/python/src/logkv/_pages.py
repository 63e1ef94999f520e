"""Generators of pages: those that follow cursors, and those that resume a stream of changes."""

import asyncio
import contextlib
import math
import sys
import time
from collections.abc import AsyncGenerator, Callable, Coroutine, Iterable
from typing import Any, TypeAlias, TypeVar

from logkv._attempts import FailedAttempts
from logkv._errors import TRANSIENT_ERRORS, LogkvError, WatchMovedError
from logkv._requests import execute_request
from logkv._routing import Router, get_retry_delay
from logkv._streams import Page
from logkv._types import (
    Difference,
    Point,
    Transaction,
    decode_difference,
    decode_feed_transaction,
    decode_transaction,
)
from logkv.v1 import logkv_pb2 as v1

T = TypeVar("T")

_ChangeRequest: TypeAlias = v1.WatchRequest | v1.HistoryRequest | v1.ChangesRequest

_FAILED_MOVE_DELAY_S = 30.0
"""How long a watch stays where it is after its move has failed."""
_MAX_PAGE_TRANSACTIONS = 1000


def generate_scan_pages(
    router: Router, request: v1.ScanRequest, decode_items: Callable[[v1.ScanResponse], Iterable[T]]
) -> AsyncGenerator[Page[T], None]:
    async def read_page(cursor: str) -> tuple[Page[T], str]:
        scan = request
        if cursor:
            scan = v1.ScanRequest(tenant=request.tenant, limit=request.limit, cursor=cursor)
        page = (await execute_request(router, request.tenant, v1.Request(scan=scan))).scan
        return Page(decode_items(page), page.read_txid, not page.next_cursor), page.next_cursor

    return _follow_cursors(read_page, router.config.timeout)


def generate_diff_pages(
    router: Router, request: v1.DiffRequest
) -> AsyncGenerator[Page[Difference], None]:
    async def read_page(cursor: str) -> tuple[Page[Difference], str]:
        diff = request
        if cursor:
            diff = v1.DiffRequest(tenant=request.tenant, limit=request.limit, cursor=cursor)
        page = (await execute_request(router, request.tenant, v1.Request(diff=diff))).diff
        items = map(decode_difference, page.items)
        return Page(items, page.to_txid, not page.next_cursor), page.next_cursor

    return _follow_cursors(read_page, router.config.timeout)


async def generate_reverse_history_pages(
    router: Router, request: v1.ReverseHistoryRequest, limit: int | None
) -> AsyncGenerator[Page[Transaction], None]:
    """Yields the newest `limit` transactions. Each page rewrites `request`."""
    remaining_count, through_txid = limit or sys.maxsize, 0
    while True:
        request.limit = min(remaining_count, _MAX_PAGE_TRANSACTIONS)
        message = v1.Request(reverse_history=request)
        page = (await execute_request(router, request.tenant, message)).reverse_history
        remaining_count -= len(page.transactions)
        is_last = not (remaining_count and page.HasField("next_through_txid"))
        through_txid = max(through_txid, page.through_txid)
        yield Page(map(decode_transaction, page.transactions), through_txid, is_last)
        request.through.txid = page.next_through_txid
        # An absent `after` stays absent, since the retention floor moves.
        if request.HasField("after"):
            request.after.txid = page.after_txid


async def _follow_cursors(
    read_page: Callable[[str], Coroutine[Any, Any, tuple[Page[T], str]]], timeout: float
) -> AsyncGenerator[Page[T], None]:
    """Yields pages. From the second on, the node reads the next while the caller decodes one.

    Many callers read only the first page, so nothing is read ahead of it.
    """
    page, cursor = await read_page("")
    yield page
    page, cursor = await read_page(cursor)
    while cursor:
        next_read = asyncio.create_task(read_page(cursor))
        try:
            yield_time = time.monotonic()
            yield page
            # The caller may have blocked the event loop, or outlasted an outage, with this page.
            is_timeout_spent = time.monotonic() - yield_time > timeout / 2
            try:
                page, cursor = await next_read
            except TRANSIENT_ERRORS:
                if not is_timeout_spent:
                    raise
                page, cursor = await read_page(cursor)
        finally:
            # Cancelling a task that has failed keeps asyncio from logging its exception.
            next_read.cancel()
    yield page


async def generate_change_pages(
    router: Router, request: _ChangeRequest, after: Point | None
) -> AsyncGenerator[Page[Transaction], None]:
    """Yields the batches of a watch, a replay or a feed, across connections.

    Each batch rewrites `request`, so that sending it again, to any node, continues after that
    batch. A stream without an end that has started retries without limit. Anything else fails once
    it has made no progress for the timeout. `after` is the caller's form of `request.after`.
    """
    method = type(request).__name__.removesuffix("Request")
    is_watch = isinstance(request, v1.WatchRequest)
    if isinstance(request, v1.ChangesRequest):
        # Any node serves a feed, so its partition spreads them.
        is_endless, routing_name = not request.HasField("through"), request.partition
    else:
        is_endless, routing_name = is_watch, request.tenant
    resume_txid: int | None = None
    deadline: float | None = time.monotonic() + router.config.timeout
    retry_count, attempts = 0, FailedAttempts()
    is_moving, next_move_time = False, -math.inf if is_watch else math.inf

    def should_move() -> bool:
        return time.monotonic() >= next_move_time and router.should_move_watch(routing_name, url)

    while True:
        url, is_sent = router.select_url(routing_name, attempts), False
        try:
            connection = await router.open_connection(url, deadline or math.inf)
            # A replay stays on the node where it starts, which should therefore be a replica.
            if await router.wait_for_topology():
                continue
            is_sent, silence_count = True, router.count_silences(attempts)
            batches = connection.stream_responses(
                method, request, v1.ChangeBatch, silence_count, should_move=should_move
            )
            async with contextlib.aclosing(batches):
                is_first = True
                async for batch in batches:
                    if batch.resume_txid != resume_txid:
                        resume_txid, retry_count, attempts = batch.resume_txid, 0, FailedAttempts()
                        deadline = math.inf if is_endless else None
                    elif not (is_endless and is_first):
                        # A heartbeat, or the first batch of a new connection, repeats the position.
                        if is_endless:
                            attempts.silent_urls.clear()
                        continue
                    is_first = is_moving = False
                    router.config.position.record_txid(max(batch.resume_txid, batch.through_txid))
                    yield _advance_request(request, batch)
        except WatchMovedError:
            is_moving, attempts.urls = True, []
        except LogkvError as error:
            if is_moving:
                next_move_time = time.monotonic() + _FAILED_MOVE_DELAY_S
            deadline = deadline or time.monotonic() + router.config.timeout
            delay = get_retry_delay(retry_count, error)
            if not isinstance(error, TRANSIENT_ERRORS) or time.monotonic() + delay >= deadline:
                # A connection's error is shared by all its streams.
                stream_error = type(error)(*error.args)
                vars(stream_error).update(vars(error))
                stream_error.resume_txid = after if resume_txid is None else resume_txid
                raise stream_error from None
            retry_count += 1
            attempts.record_errors(url, [error], is_sent)
            if is_moving:
                # The previous node had room for the watch, even if this one has none.
                attempts.avoid_url(url)
            await asyncio.sleep(delay)


def _advance_request(request: _ChangeRequest, batch: v1.ChangeBatch) -> Page[Transaction]:
    request.after.txid = batch.resume_txid
    is_last = False
    if not isinstance(request, v1.WatchRequest) and batch.HasField("through_txid"):
        request.through.txid = batch.through_txid
        is_last = batch.resume_txid >= batch.through_txid
    if isinstance(request, v1.HistoryRequest) and batch.HasField("digest"):
        request.digest.previous.CopyFrom(batch.digest)
    elif isinstance(request, v1.HistoryRequest):
        # After a batch without a digest, no node can sign the whole range.
        request.ClearField("digest")
    is_feed = isinstance(request, v1.ChangesRequest)
    decode = decode_feed_transaction if is_feed else decode_transaction
    return Page(map(decode, batch.transactions), batch.resume_txid, is_last)
