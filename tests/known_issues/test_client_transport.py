"""Pipelines with unread responses."""

import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress

from h2.exceptions import ProtocolError

from http2 import GrpcConnection
from logkv.v1 import logkv_pb2 as messages
from outcomes import check_promise, mark_known_issue
from store import start_store

LARGE_GET_COUNT = 16


def run_stalled_pipelines(call_count, request_count, key_size_bytes):
    """Stalls `call_count` calls of one connection, and sends each a frame for each request."""
    _, node = start_store(profile="instant")
    node.write_values("acme", {"large": "x" * 1_000_000})
    connection = GrpcConnection(node.port, node.create_token("acme"), is_reading=False)
    streams = [connection.open_call("Pipeline") for _ in range(call_count)]
    large_gets = [{"get": {"tenant": "acme", "key": "large"}}] * LARGE_GET_COUNT
    for stream in streams:
        stream.send_message(messages.RequestBatch(requests=large_gets))
    time.sleep(2)
    get = {"tenant": "acme", "key": "k" * key_size_bytes}
    batch = messages.RequestBatch(requests=[{"get": get}])
    with ThreadPoolExecutor(call_count) as executor:
        # If the window slows the senders, they are still blocked at the timeout.
        wait([executor.submit(stream.send_copies, batch, request_count) for stream in streams], 15)
        for stream in streams:
            with suppress(OSError, KeyError, ProtocolError):
                stream.start_reading()
    for stream in streams:
        response_count = 0
        while responses := stream.receive_message(messages.ResponseBatch):
            response_count += len(responses.responses)
        status, message = stream.headers.get("grpc-status"), stream.headers.get("grpc-message")
        check_promise(status is not None, "the connection was closed")
        check_promise(status == "0", f"the call ended: {message}")
        expected_count = LARGE_GET_COUNT + request_count
        check_promise(response_count == expected_count, f"{response_count} responses arrived")


@mark_known_issue("P10")
def test_stalled_pipeline_with_small_messages_is_slowed():
    """One window holds more frames of 77 bytes than h2 accepts."""
    run_stalled_pipelines(call_count=1, request_count=200_000, key_size_bytes=60)


@mark_known_issue("P10")
def test_three_stalled_pipelines_with_small_messages_keep_their_connection():
    """The frames of 29 bytes in three windows exceed the budget of h2, even at 1 MiB each."""
    run_stalled_pipelines(call_count=3, request_count=480_000, key_size_bytes=12)
