"""The blocking client, which runs `AsyncClient` on one background event loop per process."""

import asyncio
import copy
import functools
import os
import threading
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from logkv._async_client import DEFAULT_TIMEOUT_S, AsyncClient
from logkv._streams import AsyncStream, BaseStream
from logkv._types import Entry, Transaction

P = ParamSpec("P")
T = TypeVar("T")

_loop_lock = threading.Lock()
_loops_by_process_id: dict[int, asyncio.AbstractEventLoop] = {}


def _get_loop() -> asyncio.AbstractEventLoop:
    process_id = os.getpid()
    if process_id not in _loops_by_process_id:
        with _loop_lock:
            if _loops_by_process_id and process_id not in _loops_by_process_id:
                raise RuntimeError(
                    f"process {process_id} was forked from one that had used logkv, which gRPC "
                    "does not support; make the first call after fork, or use the spawn method"
                )
            if not _loops_by_process_id:
                loop = _loops_by_process_id[process_id] = asyncio.new_event_loop()
                threading.Thread(target=loop.run_forever, name="logkv", daemon=True).start()
    return _loops_by_process_id[process_id]


def _run_coroutine(create_coroutine: Callable[[], Coroutine[Any, Any, T]]) -> T:
    loop = _get_loop()
    future = asyncio.run_coroutine_threadsafe(create_coroutine(), loop)
    try:
        return future.result()
    finally:
        future.cancel()  # Stops the retries after a KeyboardInterrupt.


class Stream(BaseStream[T]):
    """An iterator for one consumer. Any thread may close it."""

    def __init__(self, stream: AsyncStream[T]) -> None:
        self._stream = stream
        self._buffer = stream._buffer

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> T:
        while not self._buffer.items:
            if self.is_finished:
                raise StopIteration
            _run_coroutine(lambda: self._stream._fill_buffer(None))
        return self._buffer.items.popleft()

    def read_batch(self, timeout: float | None = None) -> list[T]:
        """Returns the next items, or none after `timeout` seconds or a page without items."""
        _run_coroutine(lambda: self._stream._fill_buffer(timeout))
        return self._buffer.take_items()

    def close(self) -> None:
        """Ends the stream, and any iteration over it."""
        if self._buffer.has_more_pages:
            _run_coroutine(self._stream.close)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()


def _wrap_call(
    method: Callable[Concatenate[AsyncClient, P], Coroutine[Any, Any, T]],
) -> Callable[Concatenate["Client", P], T]:
    @functools.wraps(method)
    def call_method(self: "Client", /, *arguments: P.args, **options: P.kwargs) -> T:
        return _run_coroutine(lambda: method(self._client, *arguments, **options))

    return call_method


def _wrap_stream(
    method: Callable[Concatenate[AsyncClient, P], Coroutine[Any, Any, AsyncStream[T]]],
) -> Callable[Concatenate["Client", P], Stream[T]]:
    open_stream = _wrap_call(method)

    @functools.wraps(method)
    def call_method(self: "Client", /, *arguments: P.args, **options: P.kwargs) -> Stream[T]:
        return Stream(open_stream(self, *arguments, **options))

    return call_method


class Client:
    """A blocking client for one tenant, with the arguments and methods of `AsyncClient`.

    Threads may share it, and their concurrent calls share messages.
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
    ) -> None:
        self._client = AsyncClient(
            endpoint,
            token,
            tenant=tenant,
            timeout=timeout,
            ca_certificate=ca_certificate,
            is_direct=is_direct,
        )

    get = _wrap_call(AsyncClient.get)
    get_many = _wrap_call(AsyncClient.get_many)
    put = _wrap_call(AsyncClient.put)
    put_many = _wrap_call(AsyncClient.put_many)
    delete = _wrap_call(AsyncClient.delete)
    transact = _wrap_call(AsyncClient.transact)
    scan = _wrap_stream(AsyncClient.scan)
    list_prefixes = _wrap_stream(AsyncClient.list_prefixes)
    diff = _wrap_stream(AsyncClient.diff)
    history = _wrap_stream(AsyncClient.history)
    watch = _wrap_stream(AsyncClient.watch)

    @property
    def tenant(self) -> str:
        """The tenant of every call."""
        return self._client.tenant

    def with_tenant(self, tenant: str) -> Self:
        """Returns a client for `tenant` that shares these connections. Closing one closes all."""
        client = copy.copy(self)
        client._client = self._client.with_tenant(tenant)
        return client

    def snapshot_then_follow(
        self, prefix: str = ""
    ) -> tuple[dict[str, Entry], Stream[Transaction]]:
        """Returns the entries under `prefix`, and a watch that starts exactly at their snapshot."""
        entries, watch = _run_coroutine(lambda: self._client.snapshot_then_follow(prefix))
        return entries, Stream(watch)

    def close(self) -> None:
        """Closes the connections. Calls in progress and open streams then raise."""
        _run_coroutine(self._client._router.close)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()
