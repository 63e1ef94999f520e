"""Memory beyond the bounds of docs/resources.md."""

import time

from http2 import GrpcConnection
from logkv.v1 import logkv_pb2 as messages
from outcomes import check_promise, mark_known_issue
from store import start_store, start_thread, wait_until

# docs/operations.md: a process takes up to about 2 GiB more than --memory-size.
MEMORY_BOUND_MIB = 128 + 2048


def check_peak_memory(node, duration_s):
    """Allows half more than the bound, and keeps the node from exceeding that by much."""
    limit_mib = MEMORY_BOUND_MIB * 3 // 2
    node.limit_memory(limit_mib)
    check_promise(
        not wait_until(lambda: node.get_memory_mib("VmHWM") >= limit_mib, duration_s),
        f"the node reached {node.get_memory_mib('VmHWM')} MiB; the bound is {MEMORY_BOUND_MIB} MiB",
    )


@mark_known_issue("H22")
def test_forwarded_catch_ups_keep_memory_bound():
    """Each watch that catches up through a node that is no replica buffers up to 4.25 MiB."""
    store, *nodes = start_store("--shards=1", node_count=3)
    for index in range(100):
        nodes[0].write_values("acme", {str(index): "x" * 100_000})
    time.sleep(10)
    [node] = set(nodes) - set(store.list_replicas("acme"))
    connection = GrpcConnection(node.port, node.create_token("acme", "read"), is_reading=False)
    request = messages.WatchRequest(tenant="acme", after={"txid": 0})

    def open_watches():
        for _ in range(1500):
            connection.open_call("Watch").send_message(request, is_last=True)
            time.sleep(0.04)

    start_thread(open_watches)
    check_peak_memory(node, 120)


@mark_known_issue("S3")
def test_unread_input_keeps_memory_bound():
    """A pipeline whose responses are unread stops reading, and its window of 32 MiB fills."""
    _, node = start_store("--shards=1")
    node.write_values("acme", {"large": "x" * 100_000})
    token = node.create_token("acme", "read")
    large_gets = messages.RequestBatch(requests=[{"get": {"tenant": "acme", "key": "large"}}] * 200)
    padding = messages.RequestBatch(
        requests=[{"get": {"tenant": "acme", "key": "x" * 1000}}] * 1000
    )

    def fill_window():
        stream = GrpcConnection(node.port, token, is_reading=False).open_call("Pipeline")
        stream.send_message(large_gets)
        time.sleep(1)
        for _ in range(30):
            stream.send_message(padding)

    def open_connections():
        for _ in range(300):
            start_thread(fill_window)
            time.sleep(0.2)

    start_thread(open_connections)
    check_peak_memory(node, 120)
