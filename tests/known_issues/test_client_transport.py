"""Pipelines with unread responses."""

import asyncio
import signal
import subprocess
import time
from pathlib import Path

from grpclib.client import Channel, StreamStreamMethod
from grpclib.exceptions import StreamTerminatedError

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
