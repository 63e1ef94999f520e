"""The HTTP/2 connections of the watches and replays behind a proxy.

On the pipeline's connection, their data would queue ahead of the responses to its probes. A TCP
load balancer selects a node for each connection, so one on which a call fails takes no more calls.
"""

import asyncio
import time
from collections import Counter
from collections.abc import Callable

from logkv._transport import Transport

_MIN_RETIREMENT_AGE_S = 1.0
"""Limits the rate of new connections while many calls fail."""


class StreamTransports:
    def __init__(self, create_transport: Callable[[], Transport]) -> None:
        self._create_transport = create_transport
        self._current: Transport | None = None
        self._creation_time = 0.0
        self._call_counts: Counter[Transport] = Counter()

    def select_transport(self) -> Transport:
        """Returns the transport for a new call, which the caller passes to `add_call`."""
        if self._current is None:
            self._current, self._creation_time = self._create_transport(), time.monotonic()
        return self._current

    def add_call(self, transport: Transport, task: asyncio.Task[None]) -> None:
        """Keeps `transport` open until `task` has ended."""
        self._call_counts[transport] += 1
        task.add_done_callback(lambda _: self._call_counts.subtract([transport]))

    def retire_transport(self, transport: Transport) -> None:
        """Makes later calls use a new connection, if they would use `transport`."""
        age_s = time.monotonic() - self._creation_time
        if transport is self._current and age_s >= _MIN_RETIREMENT_AGE_S:
            transport.record_failure()
            self._current = None

    def close_unused_transports(self) -> None:
        for transport in [each for each, count in self._call_counts.items() if count == 0]:
            self._close_transport(transport)

    def close_transports(self) -> None:
        for transport in list(self._call_counts):
            self._close_transport(transport)

    def _close_transport(self, transport: Transport) -> None:
        del self._call_counts[transport]
        transport.close()
        if transport is self._current:
            self._current = None
