"""The requests in flight on a connection, in groups that share a deadline."""

import asyncio
import math
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from logkv._errors import LogkvError
from logkv.v1 import logkv_pb2 as v1

GetOutcome = v1.GetResponse | LogkvError

_FAILOVER_TICK_COUNT = 10
"""Doubles with a call's `silence_count`, the result of `Router.count_silences`, so that a
large request on a slow link is not abandoned forever."""
MAX_FAILOVER_DOUBLINGS = 4
_MAX_REQUEST_DOUBLINGS = 10
"""The client cannot see the progress of an upload, and a request's deadline ends its wait."""


def get_silent_tick_limit(doubling_count: int) -> int:
    return _FAILOVER_TICK_COUNT << doubling_count


@dataclass(slots=True)
class QueueProgress:
    """Shared by the requests of one method call, which wait behind each other on the link."""

    is_batch: bool = False
    """Whether the call has several requests."""
    success_time: float = -math.inf
    """When the last successful response arrived."""

    def get_queue_time_s(self, start_time: float) -> float:
        """Returns how long a request that was queued at `start_time` has waited for the others."""
        return max(self.success_time - start_time, 0)


class Exchange:
    """Requests in flight. With no requests it is a probe, which any response completes."""

    def __init__(
        self,
        requests: Sequence[v1.Request],
        ids: range,
        deadline: float,
        silence_count: int,
        progress: QueueProgress,
    ) -> None:
        self.requests = requests
        """Invariant: all are reads or all are writes, of one tenant."""
        self.ids = ids
        self.progress = progress
        self._start_time, self._initial_deadline = time.monotonic(), deadline
        max_doublings = _MAX_REQUEST_DOUBLINGS if ids else MAX_FAILOVER_DOUBLINGS
        self.silent_tick_limit = get_silent_tick_limit(min(silence_count, max_doublings))
        self.responses: dict[int, v1.Response] = {}
        self.completion: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self.error: LogkvError | None = None

    @property
    def deadline(self) -> float:
        return self._initial_deadline + self.progress.get_queue_time_s(self._start_time)

    def complete_with(self, error: LogkvError | None) -> None:
        if not self.completion.done():
            self.error = error
            self.completion.set_result(None)

    def record_response(self, id_: int, response: v1.Response, now: float) -> None:
        self.responses[id_] = response
        if not response.HasField("error"):
            self.progress.success_time = now
        if len(self.responses) == len(self.ids):
            self.complete_with(None)

    def abandon_reads(self, error: LogkvError, has_moved: Callable[[str], bool]) -> None:
        """Fails the unanswered reads of the tenants for which `has_moved` holds."""
        for request in self.requests[:1]:
            operation = request.WhichOneof("operation") or ""
            is_read = operation not in ("", "put", "delete", "transact")
            if is_read and has_moved(getattr(request, operation).tenant):
                self.complete_with(error)


class GetExchange(Exchange):
    """The gets of any tenants that start before one write to the stream.

    They share the encoding and the bookkeeping, and each completes with its own response.
    """

    def __init__(self, ids: range, deadline: float) -> None:
        self.batch = v1.RequestBatch()
        super().__init__(self.batch.requests, ids, deadline, 0, QueueProgress())
        self.next_id = ids.start
        """Equal to `ids.stop` once it accepts no more gets."""
        self._add_request = self.batch.requests.add
        self._loop = asyncio.get_running_loop()
        self._futures: dict[int, asyncio.Future[GetOutcome]] = {}

    def add_get(self, tenant: str, key: str, as_of: v1.Point | None) -> asyncio.Future[GetOutcome]:
        id_, request = self.next_id, self._add_request()
        try:
            get = request.get
            request.id, get.tenant, get.key = id_, tenant, key
            if as_of is not None:
                get.as_of.CopyFrom(as_of)
        except BaseException:
            del self.batch.requests[-1]
            raise
        self.next_id = id_ + 1
        future = self._futures[id_] = asyncio.Future(loop=self._loop)
        return future

    def encode_batch(self) -> bytes:
        self.next_id = self.ids.stop
        if not self._futures:
            self.complete_with(None)
        return self.batch.SerializeToString()

    def complete_with(self, error: LogkvError | None) -> None:
        self.next_id = self.ids.stop
        super().complete_with(error)
        if error is not None:
            for id_ in list(self._futures):
                self.complete_get(id_, error)

    def complete_get(self, id_: int, outcome: GetOutcome) -> None:
        future = self._futures.pop(id_, None)
        if future is not None and not future.done():
            future.set_result(outcome)
        if not self._futures:
            self.complete_with(None)

    def abandon_reads(self, error: LogkvError, has_moved: Callable[[str], bool]) -> None:
        for request in self.requests:
            if has_moved(request.get.tenant):
                self.complete_get(request.id, error)
