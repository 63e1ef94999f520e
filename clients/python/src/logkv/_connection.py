"""One connection to a node, with its pipeline stream.

An exchange is a group of requests that are sent together and awaited together. Exchanges that
start while a write to the stream is in progress share the next message. While one is outstanding,
a tick without a response sends an empty batch, which a live node answers at once however slow its
requests are. The connection fails when the node stays silent. Silence is counted in ticks and not
in seconds, so a blocked event loop does not look like a failed node.

A node that reaches no sequencer answers probes but no request, and does not know that it has left
the topology. So the connection reports slow requests, and its owner asks another node.
"""

import asyncio
import math
import os
import time
from collections import deque
from collections.abc import AsyncGenerator, Callable, Sequence
from typing import Generic, TypeVar

from google.protobuf.message import Message
from grpclib.client import Stream

from logkv._config import Config
from logkv._errors import LogkvError, SilentNodeError, ThrottledError, UnavailableError
from logkv._sockets import AddressFailures
from logkv._transport import Transport
from logkv.v1 import logkv_pb2 as v1

MAX_MESSAGE_BYTES = 8 << 20
BATCH_SIZE_BYTES = 256 << 10

M = TypeVar("M", bound=Message)

_MAX_TIMEOUT_MS = (1 << 32) - 1
_TICK_INTERVAL_S = 0.1
_STREAM_PROBE_INTERVAL_S = 1.0
_SLOW_REQUEST_INTERVAL_S = 1.0
"""A request of this age is reported, once per interval."""
_IDLE_TIMEOUT_S = 60.0
"""Releases the connections to nodes that have left, and those of a client that is never closed."""
_FAILOVER_TICK_COUNT = 10
"""Doubles with a call's `silence_count`, which is how many of its attempts ended at this limit, so
that a large request on a slow link is not abandoned forever."""
_MAX_FAILOVER_DOUBLINGS = 4


class Exchange:
    """Requests in flight. With no requests it is a probe, which any response completes."""

    def __init__(self, ids: range, deadline: float, silence_count: int) -> None:
        self.ids = ids
        self.deadline = deadline
        self.silent_tick_limit = _FAILOVER_TICK_COUNT << min(silence_count, _MAX_FAILOVER_DOUBLINGS)
        self.responses: dict[int, v1.Response] = {}
        self.completion: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self.error: LogkvError | None = None

    def complete_with(self, error: LogkvError | None) -> None:
        if not self.completion.done():
            self.error = error
            self.completion.set_result(None)


class StreamingCall(Generic[M]):
    """A call beside the pipeline, whose task reads one response ahead of the caller."""

    def __init__(
        self, transport: Transport, method: str, request: Message, response_type: type[M]
    ) -> None:
        self.has_started = False
        self._outcomes: asyncio.Queue[M | LogkvError | None] = asyncio.Queue()
        self.task = asyncio.create_task(
            self._read_responses(transport, method, request.SerializeToString(), response_type)
        )
        self.task.add_done_callback(lambda _: self._outcomes.put_nowait(None))

    async def receive_response(self) -> M | None:
        """Returns `None` if the call has ended without an error, or `task` was cancelled."""
        outcome = await self._outcomes.get()
        self._outcomes.task_done()
        if isinstance(outcome, LogkvError):
            raise outcome
        return outcome

    async def _read_responses(
        self, transport: Transport, method: str, request: bytes, response_type: type[M]
    ) -> None:
        try:
            async with transport.open_call(method, response_type) as call:
                self.has_started = True
                await call.send_message(request, end=True)
                async for response in call:
                    self._outcomes.put_nowait(response)
                    await self._outcomes.join()
        except LogkvError as error:
            self._outcomes.put_nowait(error)


class Connection:
    def __init__(
        self,
        url: str,
        config: Config,
        address_failures: AddressFailures,
        on_version: Callable[[int], None],
        on_slow_request: Callable[[], None],
    ) -> None:
        self.url = url
        self.error: LogkvError | None = None
        """Why the connection ended. Invariant: once it is set, it does not change."""
        self.is_open = False
        """Set by the first response, which proves the token and supplies the node's time."""
        self.is_idle = False
        """Whether nothing was sent or received since the last idle check."""
        self._idle_timer = asyncio.get_running_loop().call_later(_IDLE_TIMEOUT_S, self._check_idle)
        self._timeout = config.timeout
        self._on_version = on_version
        self._on_slow_request = on_slow_request
        self._next_slow_report_time = 0.0
        self._transport = Transport(url, config, address_failures)
        self._is_closed = asyncio.Event()
        self._clock_offset_ns = 0
        """The cluster's time minus the monotonic clock, as of the last response."""
        self._next_id = 1
        self._unsent_requests: deque[tuple[Exchange, bytes]] = deque()
        self._is_write_due = asyncio.Event()
        self._exchanges: set[Exchange] = set()
        self._exchanges_by_id: dict[int, Exchange] = {}
        self._probes: list[Exchange] = []
        self._call_tasks: set[asyncio.Task[None]] = set()
        """The tasks of the open calls beside the pipeline."""
        self._silence_counts_by_waiting_call: dict[object, int] = {}
        self._silent_tick_count = 0
        self._timer: asyncio.TimerHandle | None = None
        self.task = asyncio.create_task(self._run_tasks())

    def get_time_ms(self) -> int:
        """Estimates the cluster's time without the local wall clock. Requires `is_open`."""
        return (time.monotonic_ns() + self._clock_offset_ns) // 1_000_000

    def create_request_id(self) -> bytes:
        """Returns a UUIDv7."""
        request_id = bytearray(self.get_time_ms().to_bytes(6) + os.urandom(10))
        request_id[6] = 0x70 | request_id[6] & 0x0F
        request_id[8] = 0x80 | request_id[8] & 0x3F
        return bytes(request_id)

    async def exchange_requests(
        self, requests: Sequence[v1.Request], deadline: float, silence_count: int
    ) -> list[v1.Response | LogkvError]:
        """Returns each request's response, or why it has none although it may have been sent."""
        exchange = await self._run_exchange(requests, deadline, silence_count)
        if exchange.error is None:
            return [exchange.responses[id_] for id_ in exchange.ids]
        return [exchange.responses.get(id_, exchange.error) for id_ in exchange.ids]

    async def probe_node(self, deadline: float, silence_count: int) -> None:
        """Returns when the node responds."""
        if error := (await self._run_exchange((), deadline, silence_count)).error:
            raise error

    async def stream_responses(
        self, method: str, request: Message, response_type: type[M], silence_count: int
    ) -> AsyncGenerator[M, None]:
        """Yields the responses of a call beside the pipeline, and raises when the call ends.

        The first response must arrive within the timeout. After it, the node need only stay live.
        """
        if self.error is not None:
            raise self.error
        call = StreamingCall(self._transport, method, request, response_type)
        self._call_tasks.add(call.task)
        call.task.add_done_callback(self._call_tasks.discard)
        try:
            async with asyncio.timeout(self._timeout):
                first_response = await self._receive_response(call, silence_count)
            yield first_response
            # A watch's first response is empty, so only the second shows that a large one arrives.
            yield await self._receive_response(call, silence_count)
            while True:
                yield await self._receive_response(call, silence_count=0)
        except TimeoutError:
            if call.has_started:
                raise self._create_timeout_error() from None
            raise ThrottledError(
                f"too many open watches and replays: this client has {len(self._call_tasks)}, "
                f"which is more than {self.url} allows on one connection; close some, watch a "
                "common prefix, or divide them among several clients"
            ) from None
        finally:
            call.task.cancel()

    async def _receive_response(self, call: StreamingCall[M], silence_count: int) -> M:
        self.is_idle = False
        self._silence_counts_by_waiting_call[call] = silence_count
        try:
            if (response := await call.receive_response()) is not None:
                return response
        finally:
            del self._silence_counts_by_waiting_call[call]
        raise self.error or UnavailableError(f"{self.url} closed the stream")

    def close_with(self, error: LogkvError) -> None:
        """Fails every exchange with `error`. `task` then ends the calls and the transport."""
        if self.error is None:
            self.error = error
            if isinstance(error, SilentNodeError) or not self.is_open:
                self._transport.record_failure()
            self._is_closed.set()
            self._idle_timer.cancel()
            for exchange in self._exchanges:
                exchange.complete_with(error)

    def abandon_requests(self, error: LogkvError) -> None:
        """Fails the requests that have no response with `error`, and keeps the connection."""
        self._unsent_requests.clear()
        for exchange in self._exchanges:
            if exchange.ids:
                exchange.complete_with(error)

    async def _run_exchange(
        self, requests: Sequence[v1.Request], deadline: float, silence_count: int
    ) -> Exchange:
        ids = range(self._next_id, self._next_id + len(requests))
        exchange = Exchange(ids, deadline, silence_count)
        if self.error is not None:
            exchange.complete_with(self.error)
            return exchange
        self._next_id, self.is_idle = ids.stop, False
        for id_, request in zip(ids, requests, strict=True):
            request.id = id_
            # Encoded batches concatenate into one batch.
            encoded_batch = v1.RequestBatch(requests=(request,)).SerializeToString()
            self._unsent_requests.append((exchange, encoded_batch))
            self._exchanges_by_id[id_] = exchange
        if not requests:
            self._probes.append(exchange)
        self._exchanges.add(exchange)
        self._is_write_due.set()
        self._schedule_tick()
        try:
            await exchange.completion
        finally:
            self._exchanges.remove(exchange)
            if len(exchange.responses) < len(ids):
                for id_ in ids:
                    self._exchanges_by_id.pop(id_, None)
        return exchange

    async def _run_tasks(self) -> None:
        tasks = [
            asyncio.create_task(self._run_pipeline()),
            asyncio.create_task(self._send_probes()),
        ]
        try:
            await self._is_closed.wait()
        finally:
            self.close_with(UnavailableError(f"the connection to {self.url} was cancelled"))
            try:
                await cancel_tasks([*tasks, *self._call_tasks])
            finally:
                self._transport.close()

    async def _run_pipeline(self) -> None:
        try:
            async with self._transport.open_call("Pipeline", v1.ResponseBatch) as call:
                writer = asyncio.create_task(self._write_batches(call))
                try:
                    async for batch in call:
                        self._handle_batch(batch)
                    await call.end()
                finally:
                    # A failed write is not reported, because the read side has the cause.
                    await cancel_tasks([writer])
        except LogkvError as error:
            self.close_with(error)
        finally:
            self.close_with(UnavailableError(f"{self.url} closed the stream"))

    async def _write_batches(self, call: Stream[bytes, v1.ResponseBatch]) -> None:
        while True:
            await self._is_write_due.wait()
            self._is_write_due.clear()
            batch = self._take_batch()
            if self._unsent_requests:
                self._is_write_due.set()
            await call.send_message(batch)

    def _take_batch(self) -> bytes:
        """Encodes the next unsent requests, and drops those that timed out or were cancelled."""
        parts, size_bytes, deadline = [], 0, -math.inf
        while self._unsent_requests and size_bytes < BATCH_SIZE_BYTES:
            exchange, part = self._unsent_requests.popleft()
            if not exchange.completion.done():
                parts.append(part)
                size_bytes += len(part)
                deadline = max(deadline, exchange.deadline)
        if parts:
            timeout_ms = min(max((deadline - time.monotonic()) * 1000, 1), _MAX_TIMEOUT_MS)
            parts.append(v1.RequestBatch(timeout_ms=math.ceil(timeout_ms)).SerializeToString())
        return b"".join(parts)

    async def _send_probes(self) -> None:
        """Detects a silent node on behalf of the calls beside the pipeline."""
        while True:
            await asyncio.sleep(_STREAM_PROBE_INTERVAL_S)
            if silence_counts := self._silence_counts_by_waiting_call.values():
                await self.probe_node(math.inf, max(silence_counts))

    def _handle_batch(self, batch: v1.ResponseBatch) -> None:
        self.is_open, self._silent_tick_count = True, 0
        self._clock_offset_ns = batch.time_us * 1000 - time.monotonic_ns()
        self._on_version(batch.topology_version)
        while self._probes:
            self._probes.pop().complete_with(None)
        for response in batch.responses:
            # An exchange that timed out or was cancelled is no longer registered.
            if exchange := self._exchanges_by_id.pop(response.id, None):
                exchange.responses[response.id] = response
                if len(exchange.responses) == len(exchange.ids):
                    exchange.complete_with(None)

    def _schedule_tick(self) -> None:
        if self._timer is None:
            loop = asyncio.get_running_loop()
            self._timer = loop.call_later(_TICK_INTERVAL_S, self._handle_tick)

    def _handle_tick(self) -> None:
        self._timer = None
        if not self._exchanges or self.error is not None:
            return
        self._silent_tick_count += 1
        if self._silent_tick_count > max(each.silent_tick_limit for each in self._exchanges):
            self.close_with(SilentNodeError(f"{self.url} does not respond"))
            return
        if self._silent_tick_count > 1:
            self._is_write_due.set()
        now = time.monotonic()
        for exchange in self._exchanges:
            if exchange.deadline <= now:
                exchange.complete_with(self._create_timeout_error())
        self._report_slow_requests(now)
        self._schedule_tick()

    def _report_slow_requests(self, now: float) -> None:
        slow_deadline = now + self._timeout - _SLOW_REQUEST_INTERVAL_S
        is_due = now >= self._next_slow_report_time
        if is_due and any(each.ids and each.deadline <= slow_deadline for each in self._exchanges):
            self._next_slow_report_time = now + _SLOW_REQUEST_INTERVAL_S
            self._on_slow_request()

    def _check_idle(self) -> None:
        self._idle_timer = asyncio.get_running_loop().call_later(_IDLE_TIMEOUT_S, self._check_idle)
        if self.is_idle:
            self.close_with(UnavailableError(f"the connection to {self.url} was idle"))
        self.is_idle = not self._exchanges

    def _create_timeout_error(self) -> LogkvError:
        return UnavailableError(f"{self.url} did not answer within timeout {self._timeout} s")


async def cancel_tasks(tasks: Sequence[asyncio.Task[None]]) -> None:
    """Cancels `tasks`, waits until they have ended, and discards their errors."""
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)
