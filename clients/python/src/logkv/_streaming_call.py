"""A call beside the pipeline: a watch, a replay or an admin call."""

import asyncio
from collections.abc import Callable
from typing import Generic, TypeVar

from google.protobuf.message import Message

from logkv._errors import LogkvError
from logkv._transport import ProgressMeter, Transport

M = TypeVar("M", bound=Message)


class StreamingCall(Generic[M]):
    """Its task reads one response ahead of the caller."""

    def __init__(
        self,
        transport: Transport,
        method: str,
        request: Message,
        response_type: type[M],
        heartbeat_interval_s: int | None,
    ) -> None:
        self.heartbeat_interval_s = heartbeat_interval_s
        self.should_move: Callable[[], bool] | None = None
        """Asked once per second while the caller waits for a response."""
        self.has_started = False
        self.has_response = False
        self.message_meter = ProgressMeter()
        """Counts only the bytes of a response that is incomplete."""
        self._silence_meter = ProgressMeter()
        self._silent_check_count = 0
        self._outcomes: asyncio.Queue[M | LogkvError | None] = asyncio.Queue()
        self.task = asyncio.create_task(
            self._read_responses(transport, method, request.SerializeToString(), response_type)
        )
        self.task.add_done_callback(lambda _: self._outcomes.put_nowait(None))

    async def receive_response(self) -> M | None:
        """Returns `None` if the call has ended without an error, or `task` was cancelled."""
        outcome = await self._outcomes.get()
        self._outcomes.task_done()
        self._silent_check_count = 0
        if isinstance(outcome, LogkvError):
            raise outcome
        return outcome

    def fail_with(self, error: LogkvError) -> None:
        """Ends the call. `receive_response` raises `error` after the response that was read."""
        self._outcomes.put_nowait(error)
        self.task.cancel()

    def is_window_full(self) -> bool:
        """Returns whether the node can send nothing until the caller reads."""
        if (call := self.message_meter.call) is None or not call._stream.closable:
            return False
        return call._stream._h2_connection.remote_flow_control_window(call._stream.id or 0) <= 0

    def count_silent_check(self) -> int:
        """Returns how many checks in a row, up to this one, found no new byte or response."""
        has_progress = self._silence_meter.take_progress()
        self._silent_check_count = 0 if has_progress else self._silent_check_count + 1
        return self._silent_check_count

    async def _read_responses(
        self, transport: Transport, method: str, request: bytes, response_type: type[M]
    ) -> None:
        try:
            async with transport.open_call(
                method, response_type, self.heartbeat_interval_s
            ) as call:
                self.has_started = True
                self.message_meter.call = self._silence_meter.call = call
                await call.send_message(request, end=True)
                async for response in call:
                    transport.require_current_cluster()
                    self.has_response = True
                    self.message_meter.take_progress()
                    self._outcomes.put_nowait(response)
                    await self._outcomes.join()
        except LogkvError as error:
            self._outcomes.put_nowait(error)
