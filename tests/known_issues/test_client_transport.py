"""Pipelines with unread responses."""

import asyncio
import signal
import subprocess
import time
from pathlib import Path

from grpclib.client import Channel, StreamStreamMethod
from grpclib.exceptions import StreamTerminatedError

from http2 import GrpcConnection
from logkv.v1 import logkv_pb2 as messages
from outcomes import BrokenPromiseError, check_promise, mark_known_issue
from store import ADMIN_TOKEN, run_cli, start_store


async def exchange_single_requests(node, request_count):
    """Sends all requests, one in each message, and then reads. Returns the response count."""
    async with Channel("127.0.0.1", node.port) as channel:
        pipeline = StreamStreamMethod(
            channel, "/logkv.v1.KeyValue/Pipeline", messages.RequestBatch, messages.ResponseBatch
        )
        async with pipeline.open(metadata={"authorization": f"Bearer {ADMIN_TOKEN}"}) as stream:
            for index in range(request_count):
                request = {"id": index, "get": {"tenant": "acme", "key": "key"}}
                await stream.send_message(messages.RequestBatch(requests=[request]))
                await asyncio.sleep(0)
            await stream.end()
            return sum([len(batch.responses) async for batch in stream])


@mark_known_issue("P10")
def test_pipeline_with_small_unread_messages_stays_open():
    """The h2 crate sends GOAWAY at about 70,000 unread small frames, long before 32 MiB."""
    request_count = 120_000
    _, node = start_store(profile="instant")
    node.write_values("acme", {"key": "x" * 1000})
    try:
        assert asyncio.run(exchange_single_requests(node, request_count)) == request_count
    except StreamTerminatedError as error:
        raise BrokenPromiseError(f"the node closed the connection: {error}") from error


@mark_known_issue("RT4")
def test_write_behind_unread_responses_does_not_run_after_timeout():
    """A batch's timeout starts when the node reads it, and the node reads only 1 MiB ahead."""
    _, node = start_store("--shards=4")
    node.write_values("acme", {"large": "x" * 1_000_000})
    connection = GrpcConnection(node.port, node.create_token("acme"), is_reading=False)
    stream = connection.open_call("Pipeline")
    stream.send_message(
        messages.RequestBatch(requests=[{"get": {"tenant": "acme", "key": "large"}}] * 30)
    )
    time.sleep(2)
    large_put = {"transact": {"tenant": "acme", "mutations": [{"key": "a", "value": bytes(10**6)}]}}
    for _ in range(4):
        stream.send_message(messages.RequestBatch(requests=[large_put]))
    time.sleep(0.5)
    put = {"transact": {"tenant": "acme", "mutations": [{"key": "key", "value": b"value"}]}}
    stream.send_message(messages.RequestBatch(timeout_ms=1000, requests=[put]))
    time.sleep(8)
    earlier_status, _ = node.open_connection().get_key("acme", "key")
    stream.start_reading()
    time.sleep(5)
    status, _ = node.open_connection().get_key("acme", "key")
    check_promise(status == earlier_status, "a put with a timeout of 1 s committed after 8 s")


@mark_known_issue("RK1")
def test_rust_client_tries_second_address_if_first_node_is_paused():
    """A paused node's kernel accepts connections, and each retry starts with the first address."""
    Path("hosts").write_text("127.0.0.1 nodes.logkv.test\n127.0.0.2 nodes.logkv.test\n")
    subprocess.run(["mount", "--bind", "hosts", "/etc/hosts"], check=True)
    _, first_node, second_node = start_store(node_count=2, profile="instant")
    first_node.write_values("acme", {"key": "value"})
    second_node.stop_process()
    second_address = f"127.0.0.2:{first_node.port}"
    second_node.command = [
        each.replace(second_node.address, second_address) for each in second_node.command
    ]
    second_node.start_process()
    first_node.child.send_signal(signal.SIGSTOP)
    time.sleep(5)
    run_cli(f"http://{second_address}", "get", "key").check_returncode()
    result = run_cli(f"http://nodes.logkv.test:{first_node.port}", "get", "key")
    check_promise(result.returncode == 0, f"the second node answers, yet {result.stderr!r}")
