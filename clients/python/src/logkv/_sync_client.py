"""The blocking client, which runs `AsyncClient` on one background event loop per process."""

import copy
import functools
import os
from collections.abc import Callable, Coroutine, Iterable, Mapping, Sequence
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from logkv._async_client import DEFAULT_TIMEOUT_S, AsyncClient
from logkv._background_loop import run_cleanup, run_coroutine
from logkv._streams import AsyncStream, BaseStream
from logkv._types import Entry, Transaction, load_mapping

P = ParamSpec("P")
T = TypeVar("T")


class Stream(BaseStream[T]):
    """An iterator for one consumer. Any thread may close it."""

    def __init__(self, stream: AsyncStream[T], client_timeout: float) -> None:
        self._client_timeout = client_timeout
        self._stream = stream
        self._buffer = stream._buffer

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> T:
        while self._buffer.is_closed or not (items := self._buffer.page.items):
            if self.is_finished:
                raise StopIteration
            run_coroutine(lambda: self._stream._fill_buffer(None), self._client_timeout)
        return items.popleft()

    def read_batch(self, timeout: float | None = None) -> list[T]:
        """Returns the next items, or none after `timeout` seconds or a page without items."""
        run_coroutine(lambda: self._stream._fill_buffer(timeout), self._client_timeout)
        return self._buffer.take_items()

    def close(self) -> None:
        """Ends the stream, and any iteration over it."""
        was_closed, self._buffer.is_closed = self._buffer.is_closed, True
        if not (was_closed or self._buffer.page.is_last):
            run_cleanup(self._stream.close, self._client_timeout)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()


def _load_argument(argument: Any) -> Any:
    """Runs a lazy collection on the caller's thread: it may block, or belong to that thread."""
    if isinstance(argument, Mapping):
        return load_mapping(argument)
    is_text = isinstance(argument, str | bytes | bytearray | memoryview)
    return list(argument) if isinstance(argument, Iterable) and not is_text else argument


def _wrap_call(
    method: Callable[Concatenate[AsyncClient, P], Coroutine[Any, Any, T]],
) -> Callable[Concatenate["Client", P], T]:
    @functools.wraps(method)
    def call_method(self: "Client", /, *arguments: P.args, **options: P.kwargs) -> T:
        call = functools.partial(
            method,
            self._client,
            *map(_load_argument, arguments),
            **{name: _load_argument(value) for name, value in options.items()},
        )
        return run_coroutine(call, self._timeout)

    return call_method


def _wrap_stream(
    method: Callable[Concatenate[AsyncClient, P], Coroutine[Any, Any, AsyncStream[T]]],
) -> Callable[Concatenate["Client", P], Stream[T]]:
    open_stream = _wrap_call(method)

    @functools.wraps(method)
    def call_method(self: "Client", /, *arguments: P.args, **options: P.kwargs) -> Stream[T]:
        return Stream(open_stream(self, *arguments, **options), self._timeout)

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
        zone: str | None = None,
    ) -> None:
        self._timeout = timeout
        self._client = AsyncClient(
            endpoint,
            token,
            tenant=tenant,
            timeout=timeout,
            ca_certificate=ca_certificate,
            is_direct=is_direct,
            zone=zone,
        )

    get = _wrap_call(AsyncClient.get)
    get_many = _wrap_call(AsyncClient.get_many)
    put = _wrap_call(AsyncClient.put)
    add = _wrap_call(AsyncClient.add)
    put_many = _wrap_call(AsyncClient.put_many)
    delete = _wrap_call(AsyncClient.delete)
    transact = _wrap_call(AsyncClient.transact)
    scan = _wrap_stream(AsyncClient.scan)
    list_prefixes = _wrap_stream(AsyncClient.list_prefixes)
    diff = _wrap_stream(AsyncClient.diff)
    aggregate = _wrap_call(AsyncClient.aggregate)
    history = _wrap_stream(AsyncClient.history)
    watch = _wrap_stream(AsyncClient.watch)
    changes = _wrap_stream(AsyncClient.changes)
    digest = _wrap_call(AsyncClient.digest)
    list_public_keys = _wrap_call(AsyncClient.list_public_keys)
    get_usage = _wrap_call(AsyncClient.get_usage)
    get_tenant_limits = _wrap_call(AsyncClient.get_tenant_limits)
    set_tenant_limits = _wrap_call(AsyncClient.set_tenant_limits)
    get_tenant_retention = _wrap_call(AsyncClient.get_tenant_retention)
    set_tenant_retention = _wrap_call(AsyncClient.set_tenant_retention)
    delete_tenant = _wrap_call(AsyncClient.delete_tenant)
    create_token = _wrap_call(AsyncClient.create_token)
    list_tokens = _wrap_call(AsyncClient.list_tokens)
    list_admin_events = _wrap_call(AsyncClient.list_admin_events)
    revoke_token = _wrap_call(AsyncClient.revoke_token)
    revoke_tenant_tokens = _wrap_call(AsyncClient.revoke_tenant_tokens)
    list_active_tenants = _wrap_call(AsyncClient.list_active_tenants)
    upgrade_format = _wrap_call(AsyncClient.upgrade_format)
    enable_fast_log = _wrap_call(AsyncClient.enable_fast_log)
    disable_fast_log = _wrap_call(AsyncClient.disable_fast_log)
    get_log_mode = _wrap_call(AsyncClient.get_log_mode)
    drain_node = _wrap_call(AsyncClient.drain_node)
    undrain_node = _wrap_call(AsyncClient.undrain_node)
    list_drains = _wrap_call(AsyncClient.list_drains)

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
        entries, watch = run_coroutine(
            lambda: self._client.snapshot_then_follow(prefix), self._timeout
        )
        return entries, Stream(watch, self._timeout)

    def close(self) -> None:
        """Closes the connections. Calls in progress and open streams then raise."""
        run_cleanup(self._client.close, self._timeout)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()
