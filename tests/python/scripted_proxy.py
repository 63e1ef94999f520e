"""An HTTP/2 server that acts as a proxy whose nodes fail as a test says."""

import asyncio
import contextlib
import time
from collections import Counter
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field

from h2.config import H2Configuration
from h2.connection import H2Connection
from h2.events import DataReceived, RequestReceived, StreamReset
from h2.exceptions import StreamClosedError

import logkv
from cluster import TIMEOUT_S
from logkv.v1 import logkv_pb2 as v1


@dataclass
class Call:
    """One call. `index` counts the earlier calls of the same method."""

    connection: H2Connection
    writer: asyncio.StreamWriter
    stream_id: int
    index: int
    messages: asyncio.Queue = field(default_factory=asyncio.Queue)
    is_reset: asyncio.Event = field(default_factory=asyncio.Event)
    has_headers: bool = False
    unparsed_bytes: bytes = b""

    def receive_bytes(self, data):
        self.unparsed_bytes += data
        while len(self.unparsed_bytes) >= (end := 5 + int.from_bytes(self.unparsed_bytes[1:5])):
            self.messages.put_nowait(self.unparsed_bytes[5:end])
            self.unparsed_bytes = self.unparsed_bytes[end:]

    def send_bytes(self, data, end_stream=False):
        if not self.has_headers:
            headers = [(":status", "200"), ("content-type", "application/grpc")]
            self.connection.send_headers(self.stream_id, headers)
            self.has_headers = True
        self.connection.send_data(self.stream_id, data, end_stream)
        self.writer.write(self.connection.data_to_send())

    def send_message(self, message):
        self.send_bytes(frame_message(message))


def frame_message(message):
    return b"\0" + message.ByteSize().to_bytes(4) + message.SerializeToString()


async def serve_pipeline(call, lacks_sequencer=False, create_outcome=None):
    """Answers probes. A node with a sequencer also answers each request, by default with txid 7."""
    while True:
        batch = v1.RequestBatch.FromString(await call.messages.get())
        outcome = create_outcome(batch) if create_outcome else {"write": {"txid": 7}}
        responses = [] if lacks_sequencer else [{"id": x.id, **outcome} for x in batch.requests]
        call.send_message(
            v1.ResponseBatch(
                responses=responses,
                time_us=time.time_ns() // 1000,
                lacks_sequencer=lacks_sequencer,
            )
        )


async def start_server(handlers_by_method, tls_context=None):
    """Returns a server on loopback whose calls the handlers serve, and its URL."""
    handlers_by_method.setdefault("Pipeline", serve_pipeline)
    call_counts, tasks = Counter(), []

    async def run_handler(method, call):
        with contextlib.suppress(StreamClosedError):
            await handlers_by_method[method](call)

    async def serve_connection(reader, writer):
        config = H2Configuration(client_side=False, header_encoding="utf-8")
        connection, calls = H2Connection(config), {}
        connection.initiate_connection()
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.CancelledError):
            while data := await reader.read(1 << 16):
                for event in connection.receive_data(data):
                    if isinstance(event, RequestReceived):
                        method = dict(event.headers)[":path"].rpartition("/")[2]
                        stream_id, index = event.stream_id, call_counts[method]
                        call_counts[method] += 1
                        call = Call(connection, writer, stream_id, index)
                        calls[stream_id] = call
                        tasks.append(asyncio.create_task(run_handler(method, call)))
                    elif isinstance(event, StreamReset):
                        calls[event.stream_id].is_reset.set()
                    elif isinstance(event, DataReceived):
                        size_bytes = event.flow_controlled_length
                        connection.acknowledge_received_data(size_bytes, event.stream_id)
                        calls[event.stream_id].receive_bytes(event.data)
                writer.write(connection.data_to_send())

    server = await asyncio.start_server(serve_connection, "127.0.0.1", 0, ssl=tls_context)
    scheme = "https" if tls_context else "http"
    return server, f"{scheme}://127.0.0.1:{server.sockets[0].getsockname()[1]}"


@contextlib.contextmanager
def run_server(tls_context=None, **handlers_by_method):
    """Yields the URL of a server that runs on a thread of its own."""
    startup = Future()

    async def serve_until_stopped():
        server, url = await start_server(handlers_by_method, tls_context)
        loop, should_stop = asyncio.get_running_loop(), asyncio.Event()
        with contextlib.closing(server):
            startup.set_result((url, lambda: loop.call_soon_threadsafe(should_stop.set)))
            await should_stop.wait()

    with ThreadPoolExecutor() as executor:
        executor.submit(asyncio.run, serve_until_stopped())
        url, stop_server = startup.result(TIMEOUT_S)
        try:
            yield url
        finally:
            stop_server()


def run_with_proxy(use_client, timeout=TIMEOUT_S, **handlers_by_method):
    """Returns the result of `use_client` with an `AsyncClient` whose calls the handlers serve."""

    async def run_client():
        server, url = await start_server(handlers_by_method)
        with contextlib.closing(server):
            options = {"tenant": "acme", "is_direct": True, "timeout": timeout}
            async with logkv.AsyncClient(url, "token", **options) as client:
                return await asyncio.wait_for(use_client(client), TIMEOUT_S / 2)

    return asyncio.run(run_client())
