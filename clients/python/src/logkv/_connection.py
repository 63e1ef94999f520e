"""One connection to a node, with its pipeline stream.

An exchange is a group of requests that are sent together and awaited together. Exchanges that
start while a write to the stream is in progress share the next message. While one is outstanding,
a tick without a response sends an empty batch, which a live node answers at once however slow its
requests are. The connection fails when the node stays silent. Silence is counted in ticks and not
in seconds, so a blocked event loop does not look like a failed node.

A node that reaches no sequencer answers probes but no request, and does not know that it has left
the topology. So the connection reports slow requests, and its owner asks another node.

A proxy may send each call to another node. So a watch or a replay also fails if it misses its
heartbeats while the pipeline answers. Likewise, the bytes of such a call excuse the pipeline's
silence only until a ping shows that no answer is queued behind them.
"""

import asyncio
import math
import os
import time
from collections import deque
from collections.abc import AsyncGenerator, Callable, Sequence
from dataclasses import dataclass
from typing import Any, TypeVar

from google.protobuf.message import Message
from grpclib.client import Stream

from logkv._config import Config
from logkv._errors import (
    NODE_FAILURES,
    TRANSIENT_ERRORS,
    LogkvError,
    SilentNodeError,
    ThrottledError,
    UnavailableError,
    WatchMovedError,
    decode_error,
)
from logkv._exchanges import (
    MAX_FAILOVER_DOUBLINGS,
    Exchange,
    GetExchange,
    GetOutcome,
    QueueProgress,
)
from logkv._sockets import AddressCache
from logkv._streaming_call import StreamingCall
from logkv._transport import ProgressMeter, Transport
from logkv.v1 import logkv_pb2 as v1

MAX_MESSAGE_BYTES = 8 << 20
BATCH_SIZE_BYTES = 256 << 10
MAX_SHARED_GET_LENGTH = 2048
"""In characters. The node refuses a longer get, and a batch of such could exceed a message."""

M = TypeVar("M", bound=Message)

_MAX_TIMEOUT_MS = (1 << 32) - 1
_TICK_INTERVAL_S = 0.1
_MAX_GETS_PER_EXCHANGE = 256
_TXID_FIELDS = {
    "get": "read_txid",
    "batch_get": "read_txid",
    "scan": "read_txid",
    "diff": "to_txid",
    "aggregate": "read_txid",
    "reverse_history": "through_txid",
    "write": "txid",
    "error": "txid",
}
_STREAM_PROBE_INTERVAL_S = 1.0
_MISSED_HEARTBEAT_COUNT = 3
_CALLS_PER_HEARTBEAT_SECOND = 50
_MAX_HEARTBEAT_INTERVAL_S = 30
_REPEAT_INTERVAL_S = 2.0
_REPEATS_PER_INTERVAL = 200
"""For the whole connection. More calls than this are slow because of the client's event loop."""
_MAX_CONCURRENT_CALLS = 8
_SLOW_REQUEST_INTERVAL_S = 1.0
"""A request of this age is reported, once per interval."""
_IDLE_TIMEOUT_S = 60.0
"""Releases the connections to nodes that have left, and those of a client that is never closed."""
_BLOCKED_TICK_COUNT = 3
"""The first probe has had a tick for its answer by then."""


@dataclass(slots=True)
class ConnectionHooks:
    """What a connection tells and asks its owner."""

    on_version: Callable[[int], None]
    on_slow_request: Callable[[], None]
    on_isolation: Callable[[], None]
    """Called once per second while the node reports that it has no sequencer."""
    may_be_proxy: Callable[[], bool]
    has_alternative: Callable[[], bool]
    """Returns whether another node is available, unless it has named no claim."""


class Connection:
    def __init__(
        self,
        url: str,
        config: Config,
        address_cache: AddressCache,
        hooks: ConnectionHooks,
    ) -> None:
        self.url = url
        self.error: LogkvError | None = None
        """Why the connection ended. Invariant: once it is set, it does not change."""
        self.is_open = False
        """Set by the first response, which proves the token and supplies the node's time."""
        self.is_idle = False
        """Whether nothing was sent or received since the last idle check."""
        self.lacks_sequencer = False
        """As of the last response."""
        self._idle_timer = asyncio.get_running_loop().call_later(_IDLE_TIMEOUT_S, self._check_idle)
        self._timeout = config.timeout
        self._hooks = hooks
        self._next_isolation_report_time = math.inf
        self._pipeline_meter = ProgressMeter()
        self._next_slow_report_time = 0.0
        self._transport = Transport(url, config, address_cache, hooks.has_alternative)
        self._position = config.position
        self._is_closed = asyncio.Event()
        self._clock_offset_ns = 0
        """The cluster's time minus the monotonic clock, as of the last response."""
        self._next_id = 1
        self._unsent_requests: deque[tuple[Exchange, bytes]] = deque()
        self._is_write_due = asyncio.Event()
        self._exchanges: set[Exchange] = set()
        self._exchanges_by_id: dict[int, Exchange] = {}
        self._get_exchange: GetExchange | None = None
        self._probes: list[Exchange] = []
        self._race_count = 0
        self._calls_by_task: dict[asyncio.Task[None], StreamingCall[Any]] = {}
        """The open calls beside the pipeline."""
        self._silence_counts_by_waiting_call: dict[StreamingCall[Any], int] = {}
        self._silent_tick_count = 0
        self._is_ping_answered: asyncio.Event | None = None
        """Of the ping that was sent during the pipeline's current silence."""
        self._is_probe_overtaken = False
        """Whether a message of another call has ended after the answer to that ping."""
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
        self,
        requests: Sequence[v1.Request],
        deadline: float,
        silence_count: int,
        progress: QueueProgress,
    ) -> list[v1.Response | LogkvError]:
        """Returns each request's response, or why it has none although it may have been sent."""
        exchange = await self._run_exchange(requests, deadline, silence_count, progress)
        if exchange.error is None:
            return [exchange.responses[id_] for id_ in exchange.ids]
        return [exchange.responses.get(id_, exchange.error) for id_ in exchange.ids]

    def start_get(
        self, tenant: str, key: str, as_of: v1.Point | None
    ) -> asyncio.Future[GetOutcome]:
        """Sends a get's first attempt. `tenant` and `key` have at most `MAX_SHARED_GET_LENGTH`."""
        exchange = self._get_exchange
        if exchange is None or exchange.next_id == exchange.ids.stop:
            exchange = self._get_exchange = self._start_get_exchange()
        future = exchange.add_get(tenant, key, as_of)
        self._exchanges_by_id[exchange.next_id - 1] = exchange
        return future

    async def probe_node(self, deadline: float, silence_count: int) -> None:
        """Returns when the node responds."""
        if error := (await self._run_exchange((), deadline, silence_count, QueueProgress())).error:
            raise error

    async def stream_responses(
        self,
        method: str,
        request: Message,
        response_type: type[M],
        silence_count: int,
        has_effect: bool = False,
        should_move: Callable[[], bool] | None = None,
    ) -> AsyncGenerator[M, None]:
        """Yields the responses of a call beside the pipeline, and raises when the call ends.

        The first response must arrive within the timeout. After it, the node need only stay live.
        The call fails with `WatchMovedError` once `should_move` returns true.
        """
        calls: list[StreamingCall[M]] = []

        def start_call() -> StreamingCall[M]:
            if self.error is not None:
                raise self.error
            interval_s = self._select_heartbeat_interval_s()
            call = StreamingCall(self._transport, method, request, response_type, interval_s)
            calls.append(call)
            self._calls_by_task[call.task] = call
            call.task.add_done_callback(self._calls_by_task.pop)
            return call

        try:
            async with asyncio.timeout(self._timeout):
                call, response = await self._race_calls(start_call, silence_count, has_effect)
            for other in calls:
                if other is not call:
                    other.task.cancel()
            call.should_move = should_move
            yield response
            # A watch's first response is empty, so only the second shows that a large one arrives.
            # Without heartbeats, an idle watch would keep that count for ever.
            may_be_idle = method in ("Watch", "Changes") and call.heartbeat_interval_s is None
            yield await self._receive_response(call, 0 if may_be_idle else silence_count)
            while True:
                yield await self._receive_response(call, silence_count=0)
        except TimeoutError:
            if calls[0].has_started:
                raise self._create_timeout_error() from None
            raise ThrottledError(
                f"too many open watches and replays: this client has {len(self._calls_by_task)}, "
                f"which is more than {self.url} allows on one connection; close some, watch a "
                "common prefix, or divide them among several clients"
            ) from None
        finally:
            for each in calls:
                each.task.cancel()

    def _select_heartbeat_interval_s(self) -> int | None:
        """Thousands of heartbeats per second would take all of the event loop's time."""
        interval_s = 1 + len(self._calls_by_task) // _CALLS_PER_HEARTBEAT_SECOND
        return min(interval_s, _MAX_HEARTBEAT_INTERVAL_S) if self._hooks.may_be_proxy() else None

    async def _race_calls(
        self,
        start_call: Callable[[], StreamingCall[M]],
        silence_count: int,
        has_effect: bool,
    ) -> tuple[StreamingCall[M], M]:
        """Returns the first call that has a response, and that response.

        Before it, a slow node cannot be told from a silent one behind a proxy. So a slow call is
        repeated, and not abandoned. With `has_effect`, only the refusal of
        every call is raised.
        """
        calls_by_task: dict[asyncio.Task[M], StreamingCall[M]] = {}
        errors: list[LogkvError] = []

        def add_call() -> None:
            call = start_call()
            calls_by_task[asyncio.create_task(self._receive_response(call, silence_count))] = call

        self._race_count += 1
        interval_count = 0
        try:
            add_call()
            while calls_by_task:
                done, _ = await asyncio.wait(
                    calls_by_task, timeout=_REPEAT_INTERVAL_S, return_when="FIRST_COMPLETED"
                )
                for task in done:
                    call = calls_by_task.pop(task)
                    try:
                        return call, task.result()
                    except LogkvError as error:
                        if not (has_effect or isinstance(error, TRANSIENT_ERRORS)):
                            raise
                        errors.append(error)
                interval_count += not done
                if (
                    not done
                    and interval_count * _REPEATS_PER_INTERVAL >= self._race_count
                    and len(calls_by_task) < _MAX_CONCURRENT_CALLS
                    and all(call.has_started for call in calls_by_task.values())
                    and all(isinstance(error, TRANSIENT_ERRORS) for error in errors)
                    and self._hooks.may_be_proxy()
                ):
                    add_call()
                    interval_count = 0
        finally:
            self._race_count -= 1
            # Cancelling a task that has failed keeps asyncio from logging its exception.
            for task in calls_by_task:
                task.cancel()
        raise next((each for each in errors if isinstance(each, NODE_FAILURES)), errors[-1])

    async def _receive_response(self, call: StreamingCall[M], silence_count: int) -> M:
        self.is_idle = False
        self._silence_counts_by_waiting_call[call] = silence_count
        try:
            if (response := await call.receive_response()) is not None:
                if self._is_ping_answered is not None and self._is_ping_answered.is_set():
                    self._is_probe_overtaken = True
                return response
        finally:
            del self._silence_counts_by_waiting_call[call]
        raise self.error or UnavailableError(f"{self.url} closed the stream")

    def close_with(self, error: LogkvError) -> None:
        """Fails every exchange with `error`. `task` then ends the calls and the transport."""
        if self.error is None:
            self.error = error
            if isinstance(error, SilentNodeError) or not self.is_open:
                self.record_failure()
            self._is_closed.set()
            self._idle_timer.cancel()
            for exchange in self._exchanges:
                exchange.complete_with(error)

    def record_failure(self) -> None:
        """Makes later connections try the host's other addresses first."""
        self._transport.record_failure()

    def abandon_reads(self, error: LogkvError, has_moved: Callable[[str], bool]) -> None:
        """Fails the unanswered reads of the tenants for which `has_moved` holds."""
        for exchange in self._exchanges:
            exchange.abandon_reads(error, has_moved)

    def abandon_requests(self, error: LogkvError) -> None:
        """Fails the requests that have no response with `error`, and keeps the connection."""
        self._unsent_requests.clear()
        for exchange in self._exchanges:
            if exchange.ids:
                exchange.complete_with(error)
        if self.lacks_sequencer:
            for call in self._silence_counts_by_waiting_call:
                call.fail_with(error)

    async def _run_exchange(
        self,
        requests: Sequence[v1.Request],
        deadline: float,
        silence_count: int,
        progress: QueueProgress,
    ) -> Exchange:
        ids = range(self._next_id, self._next_id + len(requests))
        exchange = Exchange(requests, ids, deadline, silence_count, progress)
        if self.error is not None:
            exchange.complete_with(self.error)
            return exchange
        for id_, request in zip(ids, requests, strict=True):
            request.id = id_
            # Encoded batches concatenate into one batch.
            encoded_batch = v1.RequestBatch(requests=(request,)).SerializeToString()
            self._unsent_requests.append((exchange, encoded_batch))
            self._exchanges_by_id[id_] = exchange
        if not requests:
            self._probes.append(exchange)
        self._add_exchange(exchange)
        try:
            await exchange.completion
        finally:
            self._remove_exchange(exchange)
        return exchange

    def _start_get_exchange(self) -> GetExchange:
        ids = range(self._next_id, self._next_id + _MAX_GETS_PER_EXCHANGE)
        exchange = GetExchange(ids, time.monotonic() + self._timeout)
        exchange.completion.add_done_callback(lambda _: self._remove_exchange(exchange))
        self._unsent_requests.append((exchange, b""))
        self._add_exchange(exchange)
        return exchange

    def _add_exchange(self, exchange: Exchange) -> None:
        self._next_id, self.is_idle = exchange.ids.stop, False
        self._exchanges.add(exchange)
        self._is_write_due.set()
        self._schedule_tick()

    def _remove_exchange(self, exchange: Exchange) -> None:
        self._exchanges.remove(exchange)
        for id_ in exchange.ids[: len(exchange.requests)]:
            self._exchanges_by_id.pop(id_, None)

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
                await cancel_tasks([*tasks, *self._calls_by_task])
            finally:
                self._transport.close()

    async def _run_pipeline(self) -> None:
        try:
            async with self._transport.open_call("Pipeline", v1.ResponseBatch) as call:
                self._pipeline_meter.call = call
                writer = asyncio.create_task(self._write_batches(call))
                try:
                    async for batch in call:
                        self._transport.require_current_cluster()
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
                if isinstance(exchange, GetExchange):
                    part = exchange.encode_batch()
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
                if self._hooks.may_be_proxy():
                    self._fail_silent_calls()
                for call in self._silence_counts_by_waiting_call:
                    if call.should_move and call.should_move():
                        call.fail_with(WatchMovedError(f"{self.url} is not the preferred replica"))

    def _fail_silent_calls(self) -> None:
        has_silent_call = False
        for call, silence_count in self._silence_counts_by_waiting_call.items():
            interval_s = call.heartbeat_interval_s
            if interval_s and call.has_response:
                missed_count = call.count_silent_check() / interval_s
                has_silent_call |= missed_count > 1
                limit = _MISSED_HEARTBEAT_COUNT << min(silence_count, MAX_FAILOVER_DOUBLINGS)
                if missed_count >= limit:
                    call.fail_with(SilentNodeError(f"the node behind {self.url} does not respond"))
            has_silent_call |= not call.has_response
        if has_silent_call:
            self._fail_unread_calls()

    def _fail_unread_calls(self) -> None:
        """HAProxy holds back a node's other calls behind an unread one, which can resume later."""
        for call in self._calls_by_task.values():
            if call not in self._silence_counts_by_waiting_call and call.is_window_full():
                call.fail_with(UnavailableError(f"the stream from {self.url} was not read"))

    def _record_isolation(self, lacks_sequencer: bool) -> None:
        self.lacks_sequencer = lacks_sequencer
        if not lacks_sequencer:
            self._next_isolation_report_time = math.inf
            return
        now = time.monotonic()
        is_due = now >= self._next_isolation_report_time
        if is_due or self._next_isolation_report_time == math.inf:
            self._next_isolation_report_time = now + _SLOW_REQUEST_INTERVAL_S
        if is_due:
            self._hooks.on_isolation()

    def _is_receiving_message(self) -> bool:
        """Returns whether a message has grown, behind which a probe's answer may be queued."""
        meters = [call.message_meter for call in self._silence_counts_by_waiting_call]
        has_call_progress = sum(meter.take_progress() for meter in meters) > 0
        if has_call_progress and self._is_ping_answered is None and self._hooks.may_be_proxy():
            self._is_ping_answered = self._transport.send_ping()
        has_pipeline_progress = self._pipeline_meter.take_progress()
        return has_pipeline_progress or (has_call_progress and not self._is_probe_overtaken)

    def _handle_batch(self, batch: v1.ResponseBatch) -> None:
        self.is_open, self._silent_tick_count = True, 0
        self._is_ping_answered, self._is_probe_overtaken = None, False
        self._clock_offset_ns = batch.time_us * 1000 - time.monotonic_ns()
        self._pipeline_meter.take_progress()
        self._record_isolation(batch.lacks_sequencer)
        self._hooks.on_version(batch.topology_version)
        while self._probes:
            self._probes.pop().complete_with(None)
        now, max_txid, pop_exchange = time.monotonic(), 0, self._exchanges_by_id.pop
        for response in batch.responses:
            kind = response.WhichOneof("outcome") or "error"
            result = getattr(response, kind)
            if (txid := getattr(result, _TXID_FIELDS[kind])) > max_txid:
                max_txid = txid
            if kind == "diff":
                max_txid = max(max_txid, result.from_txid)
            # An exchange that timed out or was cancelled is no longer registered.
            exchange = pop_exchange(id_ := response.id, None)
            if isinstance(exchange, GetExchange):
                exchange.complete_get(id_, result if kind == "get" else decode_error(result))
            elif exchange is not None:
                exchange.record_response(id_, response, now)
        if max_txid:
            self._position.record_txid(max_txid)

    def _schedule_tick(self) -> None:
        if self._timer is None:
            loop = asyncio.get_running_loop()
            self._timer = loop.call_later(_TICK_INTERVAL_S, self._handle_tick)

    def _handle_tick(self) -> None:
        self._timer = None
        if not self._exchanges or self.error is not None:
            return
        if self._silent_tick_count <= 1 or not self._is_receiving_message():
            self._silent_tick_count += 1
        if self._silent_tick_count > max(each.silent_tick_limit for each in self._exchanges):
            self.close_with(SilentNodeError(f"{self.url} does not respond"))
            return
        if self._silent_tick_count == _BLOCKED_TICK_COUNT and self._hooks.may_be_proxy():
            self._fail_unread_calls()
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
            self._hooks.on_slow_request()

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
