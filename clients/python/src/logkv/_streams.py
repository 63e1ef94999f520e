"""The iterator that scans, diffs, replays and watches return."""

import asyncio
import contextlib
from collections import deque
from collections.abc import AsyncGenerator, Callable, Iterable
from dataclasses import dataclass
from typing import Generic, Self, TypeVar

from logkv._process import get_process_key
from logkv._types import Transaction

T = TypeVar("T")


@dataclass(slots=True)
class Page(Generic[T]):
    items: Iterable[T]
    """May decode lazily, and is iterated once."""
    txid: int
    is_last: bool


@dataclass(frozen=True, slots=True)
class _DecodedPage(Generic[T]):
    items: deque[T]
    """Invariant: it only shrinks."""
    txids: list[int]
    """The stream's txid by the number of `items`. The last also holds for any higher number."""
    is_last: bool


class StreamBuffer(Generic[T]):
    """The items that have arrived and that the caller has not taken.

    After an interrupted read, a blocking caller uses it while the background thread adds a page. So
    one assignment publishes a page, and each method reads that attribute once.
    """

    def __init__(self, first_page: Page[T]) -> None:
        self.page = _DecodedPage(deque(first_page.items), [first_page.txid], first_page.is_last)
        self.is_closed = False

    def add_page(self, page: Page[T]) -> None:
        """Requires that every item was taken."""
        items = deque(page.items)
        # A history in reverse keeps its txid, which is not below that of any item.
        txid = self.get_txid()
        item_txids = [max(item.txid, txid) for item in items if isinstance(item, Transaction)]
        txids = [page.txid, *reversed(item_txids[:-1]), txid]
        self.page = _DecodedPage(items, txids, page.is_last)

    def take_items(self) -> list[T]:
        if self.is_closed:
            return []
        page = self.page
        items = list(page.items)
        page.items.clear()
        return items

    def get_txid(self) -> int:
        page = self.page
        return page.txids[min(len(page.items), len(page.txids) - 1)]

    def is_finished(self) -> bool:
        page = self.page
        return self.is_closed or (page.is_last and not page.items)


class BaseStream(Generic[T]):
    """The properties of both kinds of stream."""

    _buffer: StreamBuffer[T]

    @property
    def txid(self) -> int:
        """The snapshot of a scan, the newer one of a diff, or `through` of a history in reverse.

        For a watch or a replay, every transaction up to this txid has been returned, and no later
        one. It advances also when nothing matches. Pass it as `after` to continue.
        """
        return self._buffer.get_txid()

    @property
    def is_finished(self) -> bool:
        """Whether every item has been returned, or the stream is closed."""
        return self._buffer.is_finished()


class AsyncStream(BaseStream[T]):
    """An asynchronous iterator for one consumer. A cancelled or timed-out read loses no item."""

    def __init__(self, first_page: Page[T], pages: AsyncGenerator[Page[T], None]) -> None:
        self._buffer = StreamBuffer(first_page)
        self._pages = pages
        self._loop, self._process_key = asyncio.get_running_loop(), get_process_key()
        self._next_page: asyncio.Future[Page[T]] | None = None
        """Outlives a cancelled read, and stays set after a failure so that each read raises."""

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> T:
        while self._buffer.is_closed or not (items := self._buffer.page.items):
            if self.is_finished:
                raise StopAsyncIteration
            await self._fill_buffer(None)
        return items.popleft()

    async def read_batch(self, timeout: float | None = None) -> list[T]:
        """Returns the next items, or none after `timeout` seconds or a page without items."""
        await self._fill_buffer(timeout)
        return self._buffer.take_items()

    async def close(self) -> None:
        """Ends the stream, and any iteration over it."""
        self._buffer.is_closed = True
        if asyncio.get_running_loop() is not self._loop:
            schedule_callback(self._loop, lambda: self._loop.create_task(self.close()))
            return
        if self._next_page is not None:
            self._next_page.cancel()
            await asyncio.gather(self._next_page, return_exceptions=True)
        await self._pages.aclose()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    def __del__(self) -> None:
        # A pending read would keep the watch open on its node.
        if self._next_page is not None:
            schedule_callback(self._loop, self._next_page.cancel)

    async def _fill_buffer(self, timeout: float | None) -> None:
        if self._buffer.page.items or self.is_finished:
            return
        if (asyncio.get_running_loop(), get_process_key()) != (self._loop, self._process_key):
            raise RuntimeError(
                "the stream belongs to the event loop and the process that opened it; "
                f"open another here, with its txid {self.txid} as after= or as_of="
            )
        next_page = self._next_page = self._next_page or asyncio.ensure_future(anext(self._pages))
        await asyncio.wait([next_page], timeout=timeout)
        if next_page.done() and next_page is self._next_page and not self.is_finished:
            self._buffer.add_page(next_page.result())
            self._next_page = None
            if self._buffer.page.is_last:
                await self._pages.aclose()


def schedule_callback(loop: asyncio.AbstractEventLoop, callback: Callable[[], object]) -> None:
    """Runs `callback` on `loop`, unless that is closed. Any thread may call it."""
    with contextlib.suppress(RuntimeError):
        loop.call_soon_threadsafe(callback)


async def open_stream(pages: AsyncGenerator[Page[T], None]) -> AsyncStream[T]:
    """Reads the first page, which fixes the stream's txid or raises the refusal."""
    first_page = await anext(pages)
    if first_page.is_last:
        await pages.aclose()
    return AsyncStream(first_page, pages)
