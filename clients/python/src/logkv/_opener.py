"""Opens the connection to one URL.

A silent node cannot be told from a slow link, and behind a proxy each connection may reach another
node. So the callers wait for a round of 1 s, each round adds a candidate, and the earlier
candidates stay until one has a response.
"""

import asyncio
import math
import time
from collections.abc import Callable

from logkv._connection import Connection
from logkv._errors import LogkvError, SilentNodeError, UnavailableError
from logkv._exchanges import MAX_FAILOVER_DOUBLINGS, get_silent_tick_limit

_MAX_CANDIDATES = 4
"""Beyond this, the second oldest is closed. The oldest stays, so that a slow one can open."""
_ROUND_TICK_INTERVAL_S = 0.1


class ConnectionOpener:
    def __init__(
        self,
        url: str,
        timeout: float,
        create_connection: Callable[[], Connection],
        on_open: Callable[[Connection], None],
        on_failure: Callable[[LogkvError], None],
    ) -> None:
        self._url, self._timeout = url, timeout
        self._create_connection = create_connection
        self._on_open, self._on_failure = on_open, on_failure
        self._candidates: list[Connection] = []
        """Oldest first."""
        self._round: asyncio.Future[Connection | LogkvError] | None = None
        self._round_timer: asyncio.Task[None] | None = None
        self._tasks: set[asyncio.Task[None]] = set()

    async def open_connection(self, deadline: float) -> Connection:
        """Returns a connection on which the node has responded."""
        current_round = self._round or self._start_round()
        timeout = None if deadline == math.inf else deadline - time.monotonic()
        await asyncio.wait([current_round], timeout=timeout)
        if not current_round.done():
            raise UnavailableError(f"{self._url} did not answer within timeout {self._timeout} s")
        if isinstance(outcome := current_round.result(), LogkvError):
            raise outcome
        return outcome

    def close_with(self, error: LogkvError) -> list[asyncio.Task[None]]:
        """Fails every caller, and returns the tasks that have yet to end."""
        self._close_candidates(self._candidates)
        self._end_round(error)
        return list(self._tasks)

    def _start_round(self) -> asyncio.Future[Connection | LogkvError]:
        if len(self._candidates) >= _MAX_CANDIDATES:
            self._close_candidates(self._candidates[1:2])
        candidate = self._create_connection()
        self._candidates.append(candidate)
        probe = asyncio.create_task(candidate.probe_node(math.inf, MAX_FAILOVER_DOUBLINGS))
        probe.add_done_callback(lambda _: self._handle_probe_end(candidate, probe))
        timer = self._round_timer = asyncio.create_task(_wait_for_silence_limit())
        timer.add_done_callback(lambda _: self._handle_timer_end(candidate, timer))
        for task in (candidate.task, probe, timer):
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)
        self._round = asyncio.get_running_loop().create_future()
        return self._round

    def _handle_probe_end(self, candidate: Connection, probe: asyncio.Task[None]) -> None:
        error = None if probe.cancelled() else probe.exception()
        if candidate not in self._candidates:
            return
        self._candidates.remove(candidate)
        if probe.cancelled() or candidate.task.cancelling():
            cancellation = UnavailableError(f"the connection to {self._url} was cancelled")
            candidate.close_with(cancellation)
            self._end_round(cancellation)
        elif error is None:
            self._close_candidates(self._candidates)
            self._on_open(candidate)
            self._end_round(candidate)
        elif not isinstance(error, SilentNodeError):
            assert isinstance(error, LogkvError), error
            self._fail_round(error)

    def _handle_timer_end(self, candidate: Connection, timer: asyncio.Task[None]) -> None:
        if timer is not self._round_timer:
            return
        if timer.cancelled():
            self._end_round(UnavailableError(f"the connection to {self._url} was cancelled"))
        else:
            candidate.record_failure()
            self._fail_round(self._create_silence_error())

    def _close_candidates(self, candidates: list[Connection]) -> None:
        self._candidates = [each for each in self._candidates if each not in candidates]
        for candidate in candidates:
            candidate.close_with(self._create_silence_error())

    def _fail_round(self, error: LogkvError) -> None:
        self._on_failure(error)
        self._end_round(error)

    def _end_round(self, outcome: Connection | LogkvError) -> None:
        if self._round is not None and self._round_timer is not None:
            self._round.set_result(outcome)
            self._round_timer.cancel()
        self._round = self._round_timer = None

    def _create_silence_error(self) -> LogkvError:
        return SilentNodeError(f"{self._url} does not respond")


async def _wait_for_silence_limit() -> None:
    """Counts ticks and not seconds, so that a blocked event loop is not a silent node."""
    for _ in range(get_silent_tick_limit(0)):
        await asyncio.sleep(_ROUND_TICK_INTERVAL_S)
