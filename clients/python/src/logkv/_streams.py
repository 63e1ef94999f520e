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


class StreamBuffer(Generic[T]):
    """The items that have arrived and that the caller has not taken."""

    def __init__(self, first_page: Page[T]) -> None:
        self.items = deque(first_page.items)
        self.has_more_pages = not first_page.is_last
        self._txids = [first_page.txid]
        """The stream's txid by the number of `items`. The last also holds for any higher number."""

    def add_page(self, page: Page[T]) -> None:
        """Requires that `items` is empty."""
        self.items.extend(page.items)
        item_txids = [item.txid for item in self.items if isinstance(item, Transaction)]
        self._txids = [page.txid, *reversed(item_txids[:-1]), self._txids[0]]
        self.has_more_pages = not page.is_last

    def take_items(self) -> list[T]:
        items = list(self.items)
        self.items.clear()
        return items

    def get_txid(self) -> int:
        return self._txids[min(len(self.items), len(self._txids) - 1)]


class BaseStream(Generic[T]):
    """The properties of both kinds of stream."""

    _buffer: StreamBuffer[T]

    @property
    def txid(self) -> int:
        """The snapshot of a scan, or the newer snapshot of a diff.

        For a watch or a replay, every transaction up to this txid has been returned, and no later
        one. It advances also when nothing matches. Pass it as `after` to continue.
        """
        return self._buffer.get_txid()

    @property
    def is_finished(self) -> bool:
        """Whether every item has been returned, or the stream is closed."""
        return not self._buffer.items and not self._buffer.has_more_pages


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
        while not self._buffer.items:
            if self.is_finished:
                raise StopAsyncIteration
            await self._fill_buffer(None)
        return self._buffer.items.popleft()

    async def read_batch(self, timeout: float | None = None) -> list[T]:
        """Returns the next items, or none after `timeout` seconds or a page without items."""
        await self._fill_buffer(timeout)
        return self._buffer.take_items()

    async def close(self) -> None:
        """Ends the stream, and any iteration over it."""
        self._buffer.has_more_pages = False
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
        if self._buffer.items or self.is_finished:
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
            if not self._buffer.has_more_pages:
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
