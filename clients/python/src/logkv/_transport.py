"""gRPC calls on one HTTP/2 connection, whose failures are raised as `LogkvError`."""

import asyncio
import contextlib
from collections import deque
from collections.abc import AsyncIterator, Callable
from contextvars import ContextVar
from typing import Any, TypeVar
from urllib.parse import urlsplit

from google.protobuf.message import Message
from grpclib.client import Channel, Stream
from grpclib.config import Configuration
from grpclib.const import Cardinality, Status
from grpclib.encoding.base import CodecBase, StatusDetailsCodecBase
from grpclib.events import RecvInitialMetadata, SendRequest, listen
from grpclib.exceptions import GRPCError, StreamTerminatedError
from grpclib.protocol import H2Protocol

from logkv._config import Config
from logkv._errors import (
    LogkvError,
    TlsMismatchError,
    UnauthenticatedError,
    UnavailableError,
    decode_status,
)
from logkv._position import POSITION_HEADER, CallPosition
from logkv._sockets import AddressCache, connect_socket
from logkv._tls import describe_tls_mismatch
from logkv.v1 import logkv_pb2 as v1

M = TypeVar("M", bound=Message)

_CONNECTION_WINDOW_BYTES = 2**31 - 1
"""The maximum, so that unread streams, which each hold 4 MiB of it, do not stall the others."""
_KEY_VALUE_METHODS = frozenset(v1.DESCRIPTOR.services_by_name["KeyValue"].methods_by_name)
_HTTP2_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
_TLS_ALERT_PREFIX = b"\x15\x03"

_call_position: ContextVar[CallPosition] = ContextVar("call_position")
"""That of the current task's call."""


class _MessageCodec(CodecBase):
    """Sends requests that are already encoded."""

    __content_subtype__ = "proto"

    def encode(self, message: bytes, message_type: type[bytes]) -> bytes:
        return message

    def decode(self, data: bytes, message_type: type[M]) -> M:
        return message_type.FromString(data)


class _DetailsCodec(StatusDetailsCodecBase):
    def encode(self, status: Status, message: str | None, details: v1.StatusDetails) -> bytes:
        return details.SerializeToString()

    def decode(self, status: Status, message: str | None, data: bytes) -> v1.StatusDetails:
        return v1.StatusDetails.FromString(data)


class _Channel(Channel):
    address_cache: AddressCache
    peer_address: tuple[str, int] | None = None

    async def _create_connection(self) -> H2Protocol:
        stream_socket = await connect_socket(self._host, self._port, self.address_cache)
        # A connection that is already reset has no peer, and fails at its first use.
        with contextlib.suppress(OSError):
            self.peer_address = stream_socket.getpeername()[:2]
        _, protocol = await self._loop.create_connection(
            self._protocol_factory,
            sock=stream_socket,
            ssl=self._ssl,
            server_hostname=self._host if self._ssl else None,
        )
        return protocol


class ProgressMeter:
    """Detects the bytes that a call receives, also within a message."""

    def __init__(self) -> None:
        self.call: Stream[bytes, Any] | None = None
        self._size_bytes = 0

    def take_progress(self) -> bool:
        """Returns whether a byte has arrived since the previous call of this method."""
        previous_bytes = self._size_bytes
        self._size_bytes = self.call._stream.data_received if self.call else 0
        return self._size_bytes != previous_bytes


class Transport:
    """Connects to `url` at the first call, and never through a proxy."""

    def __init__(
        self,
        url: str,
        config: Config,
        address_cache: AddressCache,
        has_alternative: Callable[[], bool],
    ) -> None:
        self._position, self._has_alternative = config.position, has_alternative
        self._url, self._url_parts = url, urlsplit(url)
        self._is_seed = url in config.endpoints
        self._uses_tls = self._url_parts.scheme == "https"
        self._metadata = {"authorization": f"Bearer {config.token}"}
        if config.zone:
            self._metadata["logkv-zone"] = config.zone
        self._channel = _Channel(
            self._url_parts.hostname,
            self._url_parts.port,
            ssl=config.trust_store.load_context() if self._uses_tls else None,
            codec=_MessageCodec(),
            status_details_codec=_DetailsCodec(),
            config=Configuration(http2_connection_window_size=_CONNECTION_WINDOW_BYTES),
        )
        self._channel.address_cache = address_cache
        self._unanswered_pings: deque[asyncio.Event] = deque()
        listen(self._channel, SendRequest, self._add_position)
        listen(self._channel, RecvInitialMetadata, self._record_claim)
        # grpclib omits the brackets of an IPv6 address, which makes `:authority` invalid.
        self._channel._authority = self._url_parts.netloc

    @contextlib.asynccontextmanager
    async def open_call(
        self, method: str, response_type: type[M], heartbeat_interval_s: int | None = None
    ) -> AsyncIterator[Stream[bytes, M]]:
        """Starts a call, once the connection is below the node's limit of open calls.

        grpclib interrupts a failed call by cancelling its task, so that must not be a caller's.
        """
        service = "KeyValue" if method in _KEY_VALUE_METHODS else "Admin"
        path, cardinality = f"/logkv.v1.{service}/{method}", Cardinality.STREAM_STREAM
        metadata = self._metadata
        if heartbeat_interval_s is not None:
            metadata = metadata | {"logkv-heartbeat-ms": str(heartbeat_interval_s * 1000)}
        call = self._channel.request(path, cardinality, bytes, response_type, metadata=metadata)
        try:
            async with call:
                await call.send_request()
                yield call
                # HAProxy ends a failed node's call without trailers, for which grpclib would wait.
                if call._stream.trailers is None and not call._trailers_only:
                    raise StreamTerminatedError("the response ended without a status")
        except GRPCError as status:
            # grpclib keeps no metadata of a call that the node has refused and reset.
            headers = dict(call._stream.headers or ())
            # The refusal of a fenced node names the claim that only the promoted copy has.
            if call._stream.trailers is None:
                self._position.record_response(self._url, _call_position.get(), headers)
            else:
                self._position.record_trailers(_call_position.get(), dict(call._stream.trailers))
            raise self._convert_status(status, POSITION_HEADER in headers) from None
        except Exception as error:
            raise await self._convert_error(error, call.initial_metadata is not None) from None

    async def _add_position(self, event: SendRequest) -> None:
        header, call = self._position.create_header(self._is_seed and not self._has_alternative())
        event.metadata[POSITION_HEADER] = header
        _call_position.set(call)

    async def _record_claim(self, event: RecvInitialMetadata) -> None:
        self._position.record_response(self._url, _call_position.get(), event.metadata)

    def require_current_cluster(self) -> None:
        """Fails if the current task's call may not deliver another response."""
        self._position.require_current_cluster(_call_position.get())

    def send_ping(self) -> asyncio.Event:
        """Returns an event that the peer's answer sets."""
        is_answered = asyncio.Event()
        # grpclib has no public interface for pings.
        if (protocol := self._channel._protocol) and not protocol.connection.is_closing():
            self._unanswered_pings.append(is_answered)
            protocol.connection.ping_ack_process = self._handle_ping_answer  # type: ignore[method-assign]
            protocol.connection._connection.ping(bytes(8))
            protocol.connection.flush()
        return is_answered

    def _handle_ping_answer(self) -> None:
        if self._unanswered_pings:
            self._unanswered_pings.popleft().set()

    def record_failure(self) -> None:
        """Makes later connections try the host's other addresses before this one's."""
        if self._channel.peer_address is not None:
            self._channel.address_cache.record_failure(self._channel.peer_address)

    def close(self) -> None:
        self._channel.close()

    def _convert_status(self, status: GRPCError, names_store: bool) -> LogkvError:
        error = decode_status(status, self._url)
        if error.is_position_refused and not self._is_seed:
            self._position.refusing_url = self._url
        # From the client's network, an advertised URL may lead to another server. A node of the
        # client's own cluster names its claim in its refusal.
        if isinstance(error, UnauthenticatedError) and not (self._is_seed or names_store):
            return UnavailableError(f"{self._url} refused the token: {error}")
        return error

    async def _convert_error(self, error: Exception, has_response: bool) -> LogkvError:
        mismatch = describe_tls_mismatch(error)
        is_refused = isinstance(error, StreamTerminatedError) and not has_response
        if is_refused and not self._uses_tls and await self._is_tls_server():
            mismatch = "it requires TLS; use an https:// endpoint"
        if mismatch:
            return TlsMismatchError(f"cannot connect to {self._url}: {mismatch}")
        refusal = self._position.describe_refusal()
        return UnavailableError(f"{self._url} failed with {type(error).__name__}: {error}{refusal}")

    async def _is_tls_server(self) -> bool:
        """Returns whether the node answers plain text with a TLS alert, which grpclib discards."""
        try:
            channel = self._channel
            stream_socket = await connect_socket(
                channel._host, channel._port, channel.address_cache
            )
            reader, writer = await asyncio.open_connection(sock=stream_socket)
            with contextlib.closing(writer):
                writer.write(_HTTP2_PREFACE)
                return await reader.read(len(_TLS_ALERT_PREFIX)) == _TLS_ALERT_PREFIX
        except OSError:
            return False
