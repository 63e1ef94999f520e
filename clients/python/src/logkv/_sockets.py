"""Resolves a host's name, and connects to one of its addresses."""

import asyncio
import contextlib
import ipaddress
import socket
from collections import deque
from collections.abc import Sequence
from typing import Any, TypeAlias

from logkv._process import create_socket, get_unpatched_function
from logkv._streams import schedule_callback

_Address: TypeAlias = tuple[socket.AddressFamily, socket.SocketKind, int, str, Any]
_Lookup: TypeAlias = asyncio.Future[Sequence[_Address] | Exception]

_NEXT_ADDRESS_DELAY_S = 0.25
"""An address that is silent for this long does not keep the next from being tried (RFC 8305)."""
_MAX_FAILURE_COUNT = 256
_SLOW_LOOKUP_DURATION_S = 0.1
_UNKNOWN_NAME_ERRORS = (socket.EAI_NONAME, getattr(socket, "EAI_NODATA", socket.EAI_NONAME))


class AddressCache:
    """The last lookup of each name, and the addresses whose connections failed last."""

    def __init__(self) -> None:
        self._socket_addresses: deque[object] = deque(maxlen=_MAX_FAILURE_COUNT)
        self._lookups: dict[tuple[str, int], _Lookup] = {}
        self._previous_addresses: dict[tuple[str, int], Sequence[_Address]] = {}

    async def resolve_host(self, host: str, port: int) -> Sequence[_Address]:
        """A lookup takes 5 s for each name server that is down, which exceeds the limit on silence.

        So it outlives its callers, and they use the previous answer while it is slow, or if no name
        server answers it.
        """
        with contextlib.suppress(ValueError):
            family = socket.AF_INET if ipaddress.ip_address(host).version == 4 else socket.AF_INET6
            return [(family, socket.SOCK_STREAM, socket.IPPROTO_TCP, "", (host, port))]
        key = (host, port)
        lookup = self._lookups.get(key)
        if lookup is None or lookup.done():
            if lookup is not None:
                self._record_outcome(key, lookup.result())
            lookup = self._lookups[key] = _start_lookup(host, port)
        previous_addresses = self._previous_addresses.get(key, [])
        await asyncio.wait(
            [lookup], timeout=_SLOW_LOOKUP_DURATION_S if previous_addresses else None
        )
        if not lookup.done():
            return previous_addresses
        outcome = lookup.result()
        self._record_outcome(key, outcome)
        if isinstance(outcome, Exception) and key not in self._previous_addresses:
            raise outcome
        return self._previous_addresses[key]

    def _record_outcome(
        self, key: tuple[str, int], outcome: Sequence[_Address] | Exception
    ) -> None:
        if not isinstance(outcome, Exception):
            self._previous_addresses[key] = outcome
        elif isinstance(outcome, socket.gaierror) and outcome.errno in _UNKNOWN_NAME_ERRORS:
            self._previous_addresses.pop(key, None)

    def record_failure(self, socket_address: object) -> None:
        """A paused node's kernel accepts connections, so only the caller can tell a failure."""
        self._socket_addresses.append(socket_address)

    def sort_addresses(self, addresses: Sequence[_Address]) -> list[_Address]:
        """Returns those without a failure first, and the one with the newest failure last."""
        ranks = {each: rank for rank, each in enumerate(self._socket_addresses)}
        return sorted(addresses, key=lambda address: ranks.get(address[-1][:2], -1))


async def connect_socket(host: str, port: int, cache: AddressCache) -> socket.socket:
    """Returns the first connection that an address of `host` accepts."""
    addresses = cache.sort_addresses(await cache.resolve_host(host, port))
    attempts: set[asyncio.Task[socket.socket]] = set()
    try:
        while True:
            if addresses:
                attempts.add(asyncio.create_task(_connect_address(addresses.pop(0))))
            timeout = _NEXT_ADDRESS_DELAY_S if addresses else None
            done, _ = await asyncio.wait(attempts, timeout=timeout, return_when="FIRST_COMPLETED")
            for attempt in done:
                attempts.remove(attempt)
                if attempt.exception() is None or not (attempts or addresses):
                    return attempt.result()
    finally:
        for attempt in attempts:
            if not attempt.cancel() and attempt.exception() is None:
                attempt.result().close()


async def _connect_address(address: _Address) -> socket.socket:
    family, *_, socket_address = address
    with contextlib.ExitStack() as on_failure:
        stream_socket = on_failure.enter_context(create_socket(family))
        await asyncio.get_running_loop().sock_connect(stream_socket, socket_address)
        on_failure.pop_all()
    return stream_socket


def _start_lookup(host: str, port: int) -> _Lookup:
    """Uses no thread pool, which refuses work once `__main__` ends, and hangs in a forked child."""
    loop = asyncio.get_running_loop()
    completion: _Lookup = loop.create_future()

    # That of gevent needs a thread pool.
    resolve_name = get_unpatched_function("socket", "getaddrinfo")

    def resolve_on_thread() -> None:
        outcome: Sequence[_Address] | Exception
        try:
            outcome = resolve_name(host, port, type=socket.SOCK_STREAM)
        except Exception as error:
            outcome = error
        schedule_callback(
            loop, lambda: None if completion.done() else completion.set_result(outcome)
        )

    try:
        get_unpatched_function("_thread", "start_new_thread")(resolve_on_thread, ())
    except RuntimeError:
        # Python 3.12.0 to 3.12.2 start no thread once `__main__` has ended.
        resolve_on_thread()
    return completion
