"""Pipelines with unread responses."""

import time
from concurrent.futures import ThreadPoolExecutor, wait

from http2 import GrpcConnection
from logkv.v1 import logkv_pb2 as messages
from outcomes import check_promise, mark_known_issue
from store import start_store


@mark_known_issue("P10")
def test_pipeline_with_small_unread_messages_is_slowed():
    """The node takes small frames out of the window, so nothing slows their sender."""
    request_count = 200_000
    _, node = start_store(profile="instant")
    node.write_values("acme", {"large": "x" * 1_000_000})
    connection = GrpcConnection(node.port, node.create_token("acme"), is_reading=False)
    stream = connection.open_call("Pipeline")
    large_gets = [{"get": {"tenant": "acme", "key": "large"}}] * 16
    stream.send_message(messages.RequestBatch(requests=large_gets))
    time.sleep(2)
    batch = messages.RequestBatch(requests=[{"get": {"tenant": "acme", "key": "k" * 60}}])

    def send_batches():
        for index in range(request_count):
            stream.send_message(batch, is_last=index == request_count - 1)

    with ThreadPoolExecutor(1) as executor:
        # If the window slows the sender, it is still blocked at the timeout.
        wait([executor.submit(send_batches)], 55)
        stream.start_reading()
    while stream.receive_message(messages.ResponseBatch):
        pass
    status = stream.headers["grpc-status"]
    check_promise(status == "0", f"the call ended: {stream.headers.get('grpc-message')}")
