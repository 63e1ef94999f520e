"""The operator's calls on tenants, tokens and nodes, which need the admin token."""

import abc
import asyncio
import contextlib
import itertools
import json
import time
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import datetime, timedelta
from typing import Any, Literal, TypeVar
from uuid import UUID

from google.protobuf.message import Message

from logkv._attempts import FailedAttempts
from logkv._errors import (
    NODE_FAILURES,
    TRANSIENT_ERRORS,
    ClientClosedError,
    ConditionFailedError,
    LogkvError,
    OutcomeUnknownError,
)
from logkv._routing import Router, get_retry_delay
from logkv._types import Commit, Point, PublicKey, decode_time, encode_point
from logkv._usage import TenantLimits, Time, Usage, decode_usage, encode_time
from logkv.v1 import admin_pb2 as admin

M = TypeVar("M", bound=Message)

Scope = Literal["read", "write", "admin"]
_SCOPES: dict[int, Scope] = {admin.SCOPE_WRITE: "write", admin.SCOPE_ADMIN: "admin"}

_OrderedChange = (
    admin.SetTenantRetentionRequest
    | admin.SetTenantLimitsRequest
    | admin.DeleteTenantRequest
    | admin.RevokeTenantTokensRequest
    | admin.DrainNodeRequest
    | admin.EnableFastLogRequest
    | admin.DisableFastLogRequest
)
"""The requests that are applied at most once for their ID, and never over a later change."""
_TokenChange = admin.CreateTokenRequest | admin.RevokeTokenRequest


@dataclass(slots=True)
class Retention:
    """How long a tenant's history stays readable, and the lowest txid that a read may name."""

    duration: timedelta
    floor_txid: int


@dataclass(slots=True)
class TokenSummary:
    """A token's description. `token_id` is the `writer` of its transactions."""

    token_id: str
    label: str
    scope: Scope
    prefix: str
    expiry_time: datetime
    is_revoked: bool


@dataclass(slots=True)
class TenantActivity:
    """A tenant's recent requests, estimated from samples."""

    tenant: str
    reads_per_s: float
    writes_per_s: float
    throttled_per_s: float
    cpu_cores: float
    bytes_per_s: float


@dataclass(slots=True)
class NodeDrain:
    """The progress of a node's drain. `obstacle` says why it cannot finish."""

    url: str
    is_complete: bool
    shard_count: int
    remaining_bytes: int
    obstacle: str | None


@dataclass(slots=True)
class AdminEvent:
    """An operator's change. `target` is a token's ID or a node's URL."""

    txid: int
    time: datetime
    writer: str
    writer_label: str
    action: str
    tenant: str | None
    target: str | None
    old: dict[str, Any] | None
    new: dict[str, Any] | None


class AdminCalls(abc.ABC):
    """The methods of `AsyncClient` that need the admin token."""

    tenant: str

    @property
    @abc.abstractmethod
    def _router(self) -> Router: ...

    async def list_public_keys(self) -> list[PublicKey]:
        """Returns the keys that verify digests, the one that signs first. Any token may call it."""
        request, response_type = admin.ListPublicKeysRequest(), admin.ListPublicKeysResponse
        response = await self._call_admin("ListPublicKeys", request, response_type)
        return [PublicKey(key.key_id, key.public_key) for key in response.keys]

    async def get_usage(
        self,
        from_time: Time | None = None,
        to_time: Time | None = None,
        *,
        all_tenants: bool = False,
    ) -> Usage:
        """Returns the usage of the tenant, or of all, in the UTC hours that start in a period.

        The default period is the current month so far. A token for all tenants may call it.
        """
        request = admin.GetUsageRequest(
            tenant=None if all_tenants else self.tenant,
            from_time=encode_time(from_time),
            to_time=encode_time(to_time),
            limit=10_000,
        )
        pages: list[admin.GetUsageResponse] = []
        while not pages or request.cursor:
            pages.append(await self._call_admin("GetUsage", request, admin.GetUsageResponse))
            request.cursor = pages[-1].next_cursor
        return decode_usage(pages)

    async def get_tenant_limits(self) -> TenantLimits:
        """Returns the tenant's limits."""
        request = admin.GetTenantLimitsRequest(tenant=self.tenant)
        limits = await self._call_admin("GetTenantLimits", request, admin.TenantLimits)
        return TenantLimits(**{field.name: value for field, value in limits.ListFields()})

    async def set_tenant_limits(self, /, **limits: int | None) -> None:
        """Changes the given fields of `TenantLimits`, and keeps the others. `None` is unlimited."""
        if not limits:
            raise TypeError("no limit is given; expected a keyword such as storage_bytes")
        request = admin.SetTenantLimitsRequest(
            tenant=self.tenant, limits=admin.TenantLimits(**limits), limit_names=list(limits)
        )
        await self._commit_change("SetTenantLimits", request, admin.Acknowledgement)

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
        await self._commit_change("SetTenantRetention", request, admin.Acknowledgement)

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
        response = await self._commit_change("DeleteTenant", request, admin.DeleteTenantResponse)
        self._router.config.position.record_txid(response.txid)
        return Commit(response.txid, decode_time(response.commit_time_us))

    async def create_token(
        self,
        scope: Scope,
        *,
        prefix: str | None = None,
        ttl: timedelta | None = None,
        label: str = "",
        all_tenants: bool = False,
    ) -> str:
        """Returns a new token for the tenant, or with `all_tenants` a read token for all.

        The scope `"admin"` is for an operator, whom `label` names.
        """
        request = admin.CreateTokenRequest(
            tenant="" if all_tenants or scope == "admin" else self.tenant,
            all_tenants=all_tenants,
            scope=f"SCOPE_{scope.upper()}",
            prefix=prefix,
            ttl_ms=_encode_duration(ttl),
            label=label,
        )
        return (await self._call_admin("CreateToken", request, admin.CreateTokenResponse)).token

    async def list_tokens(self, token_id: str | None = None) -> list[TokenSummary]:
        """Describes the tenant's tokens. Any token that reads the whole tenant may call it."""
        request = admin.ListTokensRequest(tenant=self.tenant, token_id=token_id, limit=1000)
        tokens: list[TokenSummary] = []
        while True:
            page = await self._call_admin("ListTokens", request, admin.ListTokensResponse)
            tokens += map(_decode_token, page.tokens)
            if not page.next_cursor:
                return tokens
            request.cursor = page.next_cursor

    async def list_admin_events(self, *, after: Point | None = None) -> list[AdminEvent]:
        """Returns the operators' changes, oldest first. A token for all tenants may call it."""
        request = admin.ListAdminEventsRequest(after=encode_point(after), limit=10_000)
        events: list[AdminEvent] = []
        while True:
            page = await self._call_admin("ListAdminEvents", request, admin.ListAdminEventsResponse)
            events += map(_decode_event, page.events)
            self._router.config.position.record_txid(events[-1].txid if events else 0)
            if not page.next_cursor:
                return events
            request.cursor = page.next_cursor

    async def revoke_token(self, token_or_id: str) -> None:
        """Revokes one token."""
        request = admin.RevokeTokenRequest(token=token_or_id)
        await self._call_admin("RevokeToken", request, admin.Acknowledgement)

    async def revoke_tenant_tokens(self) -> None:
        """Revokes every token that the tenant has so far."""
        request = admin.RevokeTenantTokensRequest(tenant=self.tenant)
        await self._commit_change("RevokeTenantTokens", request, admin.Acknowledgement)

    async def list_active_tenants(self) -> list[TenantActivity]:
        """Returns the busiest tenants of the cluster, and then the other most throttled ones."""
        status = await self._call_admin("GetStatus", admin.GetStatusRequest(), admin.Status)
        rows = {row.tenant: row for row in [*status.busiest_tenants, *status.throttled_tenants]}
        return [
            TenantActivity(
                tenant,
                row.reads_per_s,
                row.writes_per_s,
                row.throttled_per_s,
                row.cpu_cores,
                row.bytes_per_s,
            )
            for tenant, row in rows.items()
        ]

    async def upgrade_format(self, format_version: int) -> None:
        """Enables a later release's format, which every process must support. It is permanent."""
        request = admin.UpgradeFormatRequest(format_version=format_version)
        await self._call_admin("UpgradeFormat", request, admin.Acknowledgement)

    async def enable_fast_log(self, bucket_urls: Sequence[str]) -> None:
        """Tests three zonal buckets, and makes the store commit on them. See its two limits."""
        if isinstance(bucket_urls, str):
            raise TypeError(f"bucket_urls is the string {bucket_urls!r}; expected a list of URLs")
        request = admin.EnableFastLogRequest(bucket_urls=bucket_urls)
        await self._commit_change("EnableFastLog", request, admin.Acknowledgement)

    async def disable_fast_log(self) -> None:
        """Returns once the store commits on its standard bucket, and needs no zonal one."""
        request = admin.DisableFastLogRequest()
        await self._commit_change("DisableFastLog", request, admin.Acknowledgement)

    async def get_log_mode(self) -> Literal["standard", "fast"]:
        """Returns where writes commit now."""
        status = await self._call_admin("GetStatus", admin.GetStatusRequest(), admin.Status)
        return "fast" if status.log_mode == "fast" else "standard"

    async def drain_node(self, url: str) -> str:
        """Starts to move every shard off a node, and returns its URL in `list_drains`."""
        request = admin.DrainNodeRequest(url=url)
        return (await self._commit_change("DrainNode", request, admin.DrainNodeResponse)).url

    async def undrain_node(self, url: str) -> None:
        """Lets a drained node hold shards again."""
        request = admin.DrainNodeRequest(url=url)
        await self._commit_change("UndrainNode", request, admin.DrainNodeResponse)

    async def list_drains(self) -> list[NodeDrain]:
        """Returns the drained nodes, and those that are still draining."""
        status = await self._call_admin("GetStatus", admin.GetStatusRequest(), admin.Status)
        return [
            NodeDrain(
                row.url, row.is_complete, row.shard_count, row.remaining_bytes, row.obstacle or None
            )
            for row in status.drains
        ]

    async def _commit_change(
        self, method: str, change: _OrderedChange, response_type: type[M]
    ) -> M:
        """Sends `change` with the settings' current version, again after a concurrent change."""
        if change.request_id:
            try:
                status = await self._call_admin("GetStatus", admin.GetStatusRequest(), admin.Status)
            except TRANSIENT_ERRORS as error:
                raise _create_unknown_outcome(change, error) from None
            # A version is a time. A later one could follow a change after the first attempt.
            creation_time_us = 1000 * int.from_bytes(change.request_id[:6])
            change.settings_version = min(status.settings_version, creation_time_us)
            return await self._call_admin(method, change, response_type)
        deadline = time.monotonic() + self._router.config.timeout
        while True:
            status = await self._call_admin("GetStatus", admin.GetStatusRequest(), admin.Status)
            change.request_id, change.settings_version = b"", status.settings_version
            try:
                return await self._call_admin(method, change, response_type)
            except ConditionFailedError:
                if time.monotonic() >= deadline:
                    raise

    async def _call_admin(self, method: str, request: Message, response_type: type[M]) -> M:
        """Repeats a call until it succeeds, fails permanently or times out."""
        router, attempts, may_be_applied = self._router, FailedAttempts(), False
        deadline = time.monotonic() + router.config.timeout
        change = request if isinstance(request, _OrderedChange) else None
        is_id_given = change is not None and bool(change.request_id)
        has_effect = change is not None or isinstance(request, _TokenChange)
        identified = request if isinstance(request, admin.CreateTokenRequest) else change
        for retry_count in itertools.count():
            url, is_sent = router.select_url(self.tenant, attempts), False
            try:
                connection = await router.open_connection(url, deadline)
                silence_count = router.count_silences(attempts)
                if identified is not None and not identified.request_id:
                    identified.request_id = connection.create_request_id()
                call = connection.stream_responses(
                    method, request, response_type, silence_count, has_effect
                )
                is_sent = True
                async with contextlib.aclosing(call):
                    return await anext(call)
            except ConditionFailedError:
                # It is final for every attempt.
                raise
            except LogkvError as error:
                is_transient, now = isinstance(error, TRANSIENT_ERRORS), time.monotonic()
                may_be_applied |= is_sent and isinstance(error, (*NODE_FAILURES, ClientClosedError))
                attempts.record_errors(url, [error], is_sent)
                delay = get_retry_delay(retry_count, error)
                if not is_transient or now + delay >= deadline:
                    # The caller's ID may repeat an earlier call.
                    if has_effect and (may_be_applied or (is_id_given and is_transient)):
                        raise _create_unknown_outcome(change, error) from None
                    raise
            await asyncio.sleep(delay)
        raise AssertionError("itertools.count() does not end")


def _create_unknown_outcome(change: _OrderedChange | None, cause: LogkvError) -> LogkvError:
    error = OutcomeUnknownError(f"the change may be applied: {cause}")
    if change is not None:
        error.request_id = UUID(bytes=change.request_id)
    if isinstance(change, admin.DeleteTenantRequest):
        error.args = (f"{cause}; retry with request_id {error.request_id}",)
    return error


def _decode_event(event: admin.AdminEvent) -> AdminEvent:
    return AdminEvent(
        event.txid,
        decode_time(event.time_us),
        event.writer,
        event.writer_label,
        event.action,
        event.tenant or None,
        event.target or None,
        json.loads(event.old_json),
        json.loads(event.new_json),
    )


def _decode_token(token: admin.TokenSummary) -> TokenSummary:
    return TokenSummary(
        token.token_id,
        token.label,
        _SCOPES.get(token.scope, "read"),
        token.prefix,
        decode_time(token.expiry_time_us),
        token.is_revoked,
    )


def _encode_duration(duration: timedelta | None) -> int | None:
    return None if duration is None else duration // timedelta(milliseconds=1)
