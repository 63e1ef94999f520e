"""The clients on slow links, behind nginx and with unread responses."""

import asyncio
import signal
import subprocess
import time
from pathlib import Path

from grpclib.client import Channel, StreamStreamMethod
from grpclib.exceptions import StreamTerminatedError

import logkv
from http2 import GrpcConnection
from logkv.v1 import logkv_pb2 as messages
from outcomes import BrokenPromiseError, check_promise, mark_known_issue
from proxies import SlowLink, start_nginx
from store import ADMIN_TOKEN, run_cli, start_store, wait_until


@mark_known_issue("G4")
def test_rust_watch_passes_large_transaction_on_slow_link():
    """The transaction needs 20 s, and the client reconnects after 10 s without a whole message."""
    timeout_s = 60
    _, node = start_store()
    node.write_values("acme", {f"images/{index}": "x" * 1_000_000 for index in range(4)})
    link = SlowLink(node.port, bytes_per_s=200_000)
    arguments = ["watch", "--after=0", "--limit=1", "--direct", "--timeout=10m"]
    try:
        run_cli(link.url, *arguments, timeout_s=timeout_s).check_returncode()
    except subprocess.TimeoutExpired as error:
        assert link.response_bytes > 8_000_000, f"the link carried {link.response_bytes} bytes"
        raise BrokenPromiseError(f"no event and no error for {timeout_s} s") from error


@mark_known_issue("G5")
def test_rust_client_works_behind_nginx_with_tls():
    """The client waits for the response headers, which nginx 1.22 buffers until there is data."""
    _, node = start_store()
    certificate_path, key_path = Path("certificate.pem").resolve(), Path("key.pem").resolve()
    command = (
        f"openssl req -x509 -newkey rsa:2048 -nodes -keyout {key_path} -out {certificate_path} "
        "-subj /CN=proxy -addext subjectAltName=IP:127.0.0.1 "
        "-addext basicConstraints=critical,CA:FALSE"
    )
    subprocess.run(command.split(), check=True, capture_output=True)
    url = f"https://127.0.0.1:{start_nginx([node], (certificate_path, key_path))[1]}"
    options = {"tenant": "acme", "is_direct": True, "ca_certificate": certificate_path}
    logkv.Client(url, ADMIN_TOKEN, **options).put("key", "value")
    result = run_cli(url, "get", "key", "--direct", "--ca-certificate", certificate_path)
    assert result.returncode in (0, 7), result.stderr
    check_promise(result.returncode == 0, f"only Python's request succeeded: {result.stderr!r}")


@mark_known_issue("G6")
def test_python_watch_behind_nginx_leaves_paused_node():
    """The client probes only its pipeline, which nginx has sent to another node."""
    timeout_s = 30
    _, *nodes = start_store("--shards=2", node_count=3)
    url = f"http://127.0.0.1:{start_nginx(nodes)[1]}"
    client = logkv.Client(url, ADMIN_TOKEN, tenant="acme", is_direct=True)
    watch = client.watch()
    [node] = [node for node in nodes if node.sum_metric('operation="watch"')]
    node.child.send_signal(signal.SIGSTOP)
    client.put("key", "value")
    check_promise(
        wait_until(lambda: watch.read_batch(timeout=1), timeout_s),
        f"the watch has not delivered an acknowledged put for {timeout_s} s",
    )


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
