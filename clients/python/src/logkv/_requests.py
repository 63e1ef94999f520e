"""The retry loop of pipelined requests."""

import asyncio
import time
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from uuid import UUID

from logkv._attempts import FailedAttempts
from logkv._balancing import get_first_key
from logkv._connection import BATCH_SIZE_BYTES, MAX_MESSAGE_BYTES, Connection
from logkv._errors import (
    TRANSIENT_ERRORS,
    InvalidArgumentError,
    LogkvError,
    OutcomeUnknownError,
    RequestIdExpiredError,
    ThrottledError,
    TooLargeError,
    UnavailableError,
    decode_error,
)
from logkv._exchanges import QueueProgress
from logkv._routing import Router, get_retry_delay
from logkv.v1 import logkv_pb2 as v1

Outcome = v1.Response | LogkvError
Write = v1.PutRequest | v1.TransactRequest

_MAX_REQUEST_BYTES = MAX_MESSAGE_BYTES - 2 * BATCH_SIZE_BYTES
"""A larger request could end the stream for all requests. The node checks the lower limits."""
_MAX_TRANSACTION_OPERATIONS = 1000
"""The node's limit. Far more, even of short keys, would end the stream as well."""
_EARLY_ID_LEAD_MS = 2500
"""Half of the lead from which the cluster refuses a request ID."""
_GROUP_REQUEST_COUNT = 1000
_GROUP_SIZE_BYTES = 1 << 20
_CONCURRENT_GROUP_COUNT = 16
_INITIAL_WINDOW_BYTES = 2 * _GROUP_SIZE_BYTES
_MAX_PROMPT_LATENCY_S = 4.0
"""The window doubles with each round of faster groups. So a write's request ID does not expire in
the client's queue, and the client's other calls do not wait there for long."""
_MIN_RETRY_REQUEST_COUNT = 16


class PendingRequest:
    """One request across its attempts."""

    __slots__ = ("is_id_generated", "may_be_applied", "message", "outcome", "size_bytes", "write")

    outcome: Outcome
    """The result of the last attempt."""

    def __init__(self, message: v1.Request) -> None:
        self.size_bytes = message.ByteSize()
        if self.size_bytes > _MAX_REQUEST_BYTES:
            raise TooLargeError(
                f"request has {self.size_bytes} bytes; the limit is {_MAX_REQUEST_BYTES}"
            )
        self.message = message
        operation = message.WhichOneof("operation")
        if operation == "transact":
            operation_count = len(message.transact.mutations) + len(message.transact.conditions)
            if operation_count > _MAX_TRANSACTION_OPERATIONS:
                raise TooLargeError(
                    f"transaction has {operation_count} mutations and conditions; "
                    f"the limit is {_MAX_TRANSACTION_OPERATIONS}"
                )
        is_write = operation in ("put", "transact")
        self.write: Write | None = getattr(message, operation) if operation and is_write else None
        self.is_id_generated = self.write is not None and not self.write.request_id
        self.may_be_applied = False
        """Whether an attempt had an unknown outcome. Invariant: it then keeps its request ID."""

    def record_outcome(self, outcome: Outcome) -> None:
        """Records an attempt that was sent: a response, or the reason why none arrived."""
        if isinstance(outcome, LogkvError):
            self.may_be_applied = True
        elif outcome.HasField("error"):
            outcome = decode_error(outcome.error)
            self.may_be_applied |= isinstance(outcome, OutcomeUnknownError)
        self.outcome = outcome

    def discard_refused_id(self, cluster_time_ms: int) -> None:
        """Makes the outcome transient if it refused an ID from a clock that had drifted."""
        if self.write is None or not self.is_id_generated or self.may_be_applied:
            return
        # With a txid, a proxy has repeated an attempt that was applied.
        if (isinstance(self.outcome, RequestIdExpiredError) and self.outcome.txid is None) or (
            isinstance(self.outcome, InvalidArgumentError)
            and int.from_bytes(self.write.request_id[:6]) > cluster_time_ms + _EARLY_ID_LEAD_MS
        ):
            # Every attempt with this ID was refused, so a new ID cannot apply the write twice.
            self.write.request_id = b""
            self.outcome = UnavailableError(*self.outcome.args)

    def get_final_outcome(self) -> Outcome:
        """Returns the last outcome, or `OutcomeUnknownError` if a write may have been applied.

        The caller's ID may repeat an earlier call, of which a transient error says nothing.
        """
        cause = self.outcome
        is_undecided_repeat = not self.is_id_generated and isinstance(cause, TRANSIENT_ERRORS)
        may_be_applied = self.may_be_applied or is_undecided_repeat
        if not (self.write and may_be_applied and isinstance(cause, LogkvError)):
            return cause
        request_id = UUID(bytes=self.write.request_id)
        error = OutcomeUnknownError(
            f"the write with request_id {request_id} may be applied: {cause}"
        )
        error.request_id, error.__cause__ = request_id, cause
        return error


@dataclass(slots=True)
class FailedAttempt:
    """A first attempt that was made outside the retry loop."""

    url: str
    start_time: float
    error: LogkvError


async def execute_request(
    router: Router, tenant: str, message: v1.Request, attempt: FailedAttempt | None = None
) -> v1.Response:
    request = PendingRequest(message)
    await _execute_group(router, tenant, [request], QueueProgress(), attempt)
    return require_response(request.get_final_outcome())


def require_response(outcome: Outcome) -> v1.Response:
    if isinstance(outcome, LogkvError):
        raise outcome
    return outcome


async def execute_requests(
    router: Router,
    tenant: str,
    messages: Iterable[v1.Request],
    expected_errors: tuple[type[LogkvError], ...] = (),
) -> list[Outcome]:
    """Runs independent requests in concurrent groups.

    No group starts after a failure, unless that is one of `expected_errors`. The time for which a
    request waits behind the responses to the others does not count toward its timeout.
    """
    requests = [PendingRequest(message) for message in messages]
    groups = _split_into_groups(requests)
    has_failed, progress = False, QueueProgress(is_batch=len(requests) > 1)
    free_bytes, window_change = _INITIAL_WINDOW_BYTES, asyncio.Condition()

    def can_take_group() -> bool:
        return free_bytes > 0 or has_failed

    async def execute_groups() -> None:
        nonlocal has_failed, free_bytes
        for group in groups:
            async with window_change:
                await window_change.wait_for(can_take_group)
            if has_failed:
                error = UnavailableError("not sent, because another request of the batch failed")
                for request in group:
                    request.outcome = error
                continue
            start, size_bytes = time.monotonic(), sum(request.size_bytes for request in group)
            free_bytes -= size_bytes
            await _execute_group(router, tenant, group, progress)
            is_prompt = time.monotonic() - start < _MAX_PROMPT_LATENCY_S
            free_bytes += 2 * size_bytes if is_prompt else size_bytes
            errors = (each.outcome for each in group if isinstance(each.outcome, LogkvError))
            has_failed |= not all(isinstance(error, expected_errors) for error in errors)
            async with window_change:
                window_change.notify_all()

    tasks = [asyncio.create_task(execute_groups()) for _ in range(_CONCURRENT_GROUP_COUNT)]
    try:
        await asyncio.gather(*tasks)
    except Exception:
        # The other tasks would send after the call has ended, or wait forever for the window.
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
        raise
    return [request.get_final_outcome() for request in requests]


def _split_into_groups(requests: Sequence[PendingRequest]) -> Iterator[list[PendingRequest]]:
    group: list[PendingRequest] = []
    size_bytes = 0
    for request in requests:
        group.append(request)
        size_bytes += request.size_bytes
        if len(group) == _GROUP_REQUEST_COUNT or size_bytes >= _GROUP_SIZE_BYTES:
            yield group
            group, size_bytes = [], 0
    if group:
        yield group


async def _execute_group(
    router: Router,
    tenant: str,
    requests: list[PendingRequest],
    progress: QueueProgress,
    attempt: FailedAttempt | None = None,
) -> None:
    """Sets the outcome of each request, after retrying until the timeout."""
    call = object()
    try:
        await _repeat_attempts(router, tenant, requests, call, progress, attempt)
    finally:
        router.retry_budget.unbudgeted_calls.discard(call)


async def _repeat_attempts(
    router: Router,
    tenant: str,
    requests: list[PendingRequest],
    call: object,
    progress: QueueProgress,
    attempt: FailedAttempt | None,
) -> None:
    start, budget = attempt.start_time if attempt else time.monotonic(), router.retry_budget
    budget.record_requests(0 if attempt else len(requests), start)
    deadline = start + router.config.timeout
    attempts, retry_count, send_count = FailedAttempts(), 0, len(requests)
    while True:
        sent, unsent, is_sent = requests[:send_count], requests[send_count:], True
        if attempt is not None:
            requests[0].record_outcome(attempt.error)
            url, attempt = attempt.url, None
        else:
            url = router.select_url(tenant, attempts, get_first_key(requests[0].message))
            try:
                connection = await router.open_connection(url, deadline)
            except LogkvError as error:
                for request in requests:
                    request.outcome = error
                sent, unsent, is_sent = requests, [], False
            else:
                send_time, silence_count = time.monotonic(), router.count_silences(attempts)
                await _send_attempt(connection, sent, deadline, silence_count, progress)
                queue_time_s = progress.get_queue_time_s(send_time)
                start, deadline = start + queue_time_s, deadline + queue_time_s
        failed = [each for each in sent if isinstance(each.outcome, TRANSIENT_ERRORS)]
        errors = [each.outcome for each in failed if isinstance(each.outcome, LogkvError)]
        requests = failed + unsent
        if not errors:
            if not requests or time.monotonic() >= deadline:
                return
            send_count *= 2
            continue
        refusals = [error for error in errors if isinstance(error, ThrottledError)]
        # A read moves once: the other replica lacks its rows, and so needs more of its disk.
        if (
            any(error.is_disk_busy for error in refusals)
            and router.record_disk_refusal(tenant, url)
            and retry_count == 0
            and time.monotonic() < (start + deadline) / 2
            and budget.try_take_retries(call, len(requests), is_late=False, is_overload=False)
        ):
            attempts.avoid_url(url)
            retry_count += 1
            continue
        # A retry would displace a newer read. A batch's own groups may be what fills the disk.
        if not progress.is_batch and any(error.overloaded for error in refusals):
            return
        if refusals:
            # Sending all of a large group again would multiply the load of a node that refuses it.
            send_count = max(2 * (len(sent) - len(failed)), _MIN_RETRY_REQUEST_COUNT)
        delay = max(get_retry_delay(retry_count, error) for error in errors)
        retry_time = time.monotonic() + delay
        is_overload = any(not error.uncached for error in refusals)
        is_late = retry_time >= (start + deadline) / 2
        if retry_time >= deadline or not budget.try_take_retries(
            call, len(requests), is_late, is_overload
        ):
            return
        attempts.record_errors(url, errors, is_sent)
        retry_count += 1
        await asyncio.sleep(delay)


async def _send_attempt(
    connection: Connection,
    requests: list[PendingRequest],
    deadline: float,
    silence_count: int,
    progress: QueueProgress,
) -> None:
    for request in requests:
        if request.write and not request.write.request_id:
            request.write.request_id = connection.create_request_id()
    messages = [request.message for request in requests]
    outcomes = await connection.exchange_requests(messages, deadline, silence_count, progress)
    cluster_time_ms = connection.get_time_ms()
    for request, outcome in zip(requests, outcomes, strict=True):
        request.record_outcome(outcome)
        request.discard_refused_id(cluster_time_ms)
