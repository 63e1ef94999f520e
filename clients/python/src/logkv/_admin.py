"""The operator's calls on one tenant, which need the admin token."""

import abc
import asyncio
import contextlib
import itertools
import time
from dataclasses import dataclass
from datetime import timedelta
from typing import TypeVar
from uuid import UUID

from google.protobuf.message import Message

from logkv._errors import NODE_FAILURES, TRANSIENT_ERRORS, LogkvError, OutcomeUnknownError
from logkv._routing import Router, get_retry_delay
from logkv._types import Commit, decode_time
from logkv.v1 import admin_pb2 as admin

M = TypeVar("M", bound=Message)


@dataclass(slots=True)
class Retention:
    """How long a tenant's history stays readable, and the lowest txid that a read may name."""

    duration: timedelta
    floor_txid: int


class AdminCalls(abc.ABC):
    """The methods of `AsyncClient` that need the admin token."""

    tenant: str

    @property
    @abc.abstractmethod
    def _router(self) -> Router: ...

    async def get_tenant_retention(self) -> Retention:
        """Returns the retention that applies to the tenant."""
        request = admin.GetTenantRetentionRequest(tenant=self.tenant)
        response = await self._call_admin("GetTenantRetention", request, admin.Retention)
        duration = timedelta(milliseconds=response.retention_ms)
        return Retention(duration, response.retention_floor_txid)

    async def set_tenant_retention(
        self, duration: timedelta | None, *, destroy_history: bool = False
    ) -> None:
        """Sets a retention up to the store's, which `None` follows.

        A shorter one than the current needs `destroy_history`.
        """
        request = admin.SetTenantRetentionRequest(
            tenant=self.tenant,
            retention_ms=_encode_duration(duration),
            destroy_history=destroy_history,
        )
        await self._call_admin("SetTenantRetention", request, admin.Acknowledgement)

    async def delete_tenant(
        self, *, destroy_history: bool = False, request_id: UUID | None = None
    ) -> Commit:
        """Destroys the tenant's keys, history, settings and tokens. It needs `destroy_history`.

        `request_id` repeats a deletion that raised `OutcomeUnknownError`.
        """
        request = admin.DeleteTenantRequest(
            tenant=self.tenant,
            destroy_history=destroy_history,
            request_id=request_id.bytes if request_id else b"",
        )
        response = await self._call_admin("DeleteTenant", request, admin.DeleteTenantResponse)
        return Commit(response.txid, decode_time(response.commit_time_us))

    async def _call_admin(self, method: str, request: Message, response_type: type[M]) -> M:
        """Repeats a call until it succeeds, fails permanently or times out."""
        router, url, may_be_applied = self._router, None, False
        deadline = time.monotonic() + router.config.timeout
        deletion = request if isinstance(request, admin.DeleteTenantRequest) else None
        for retry_count in itertools.count():
            url, is_sent = router.select_url(self.tenant, url), False
            try:
                connection = await router.open_connection(url, deadline, retry_count)
                if deletion and not deletion.request_id:
                    deletion.request_id = connection.create_request_id()
                call = connection.stream_responses(method, request, response_type, retry_count)
                is_sent = True
                async with contextlib.aclosing(call):
                    return await anext(call)
            except LogkvError as error:
                may_be_applied |= is_sent and isinstance(error, NODE_FAILURES)
                delay = get_retry_delay(retry_count, error)
                if not isinstance(error, TRANSIENT_ERRORS) or time.monotonic() + delay >= deadline:
                    if not (deletion and may_be_applied):
                        raise
                    request_id = UUID(bytes=deletion.request_id)
                    unknown = OutcomeUnknownError(f"{error}; retry with request_id {request_id}")
                    unknown.request_id = request_id
                    raise unknown from None
            await asyncio.sleep(delay)
        raise AssertionError("itertools.count() does not end")


def _encode_duration(duration: timedelta | None) -> int | None:
    return None if duration is None else duration // timedelta(milliseconds=1)
