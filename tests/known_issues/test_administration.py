"""Admin calls, the command line and their documentation."""

import asyncio
import json
import re
import signal
import socket
import struct
import time
from pathlib import Path

import pytest

from logkv.v1 import admin_pb2
from outcomes import check_promise, mark_known_issue
from store import (
    ADMIN_TOKEN,
    StandInStore,
    create_request_id,
    run_cli,
    start_store,
    start_thread,
    wait_until,
)

REPOSITORY = Path(__file__).parents[2]


async def delete_tenants(node, tenant_count):
    """Deletes tenants with names of 63 bytes. Stops early once the store refuses a deletion."""
    indexes, body = iter(range(tenant_count)), json.dumps({"destroy_history": True})

    async def send_deletions(connection_index):
        await asyncio.sleep(connection_index / 1000)
        reader, writer = await asyncio.open_connection("127.0.0.1", node.port)
        for index in indexes:
            request = (
                f"DELETE /v1/tenants/{index:x>63} HTTP/1.1\r\nHost: {node.address}\r\n"
                f"Authorization: Bearer {ADMIN_TOKEN}\r\nIdempotency-Key: {create_request_id()}\r\n"
                f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n{body}"
            )
            while True:
                writer.write(request.encode())
                head = (await reader.readuntil(b"\r\n\r\n")).lower()
                await reader.readexactly(int(head.split(b"content-length:")[1].split()[0]))
                if (status := int(head[9:12])) not in (429, 503, 504):
                    break
                await asyncio.sleep(0.5)
            if status != 200:
                return

    await asyncio.gather(*map(send_deletions, range(3000)))


@pytest.mark.slow
@mark_known_issue("NC2")
def test_node_joins_after_many_tenant_deletions():
    """The welcome message holds 77 bytes for each deletion, and a frame has at most 64 MiB."""
    store = StandInStore("instant")
    store.add_sequencer("--shards=2")
    node = store.add_node(memory_size="512MiB")
    asyncio.run(delete_tenants(node, 880_000))
    node.stop_process(signal.SIGTERM)
    node.start_process()
    check_promise(wait_until(node.is_ready, 25), "the node is not ready 25 s after its restart")


@mark_known_issue("S10")
def test_unauthenticated_handshake_does_not_block_format_upgrade():
    """A handshake's version is reported as another release before its proof is checked."""
    fixture_directory = REPOSITORY / "tests/fixtures/format-2/bucket"
    store = StandInStore("instant", initial_objects=fixture_directory)
    sequencer, node = store.add_sequencer(), store.add_node()

    def send_handshakes():
        while True:
            with socket.create_connection(("127.0.0.1", sequencer.port)) as connection:
                # The lengths of the message and the payload, nonce 0 and protocol version 1.
                connection.sendall(struct.pack("<IIBB", 2, 0, 0, 1))
                time.sleep(0.2)

    start_thread(send_handshakes)
    time.sleep(2)
    result = run_cli(node.url, "upgrade-format", "3")
    assert result.returncode == 0 or "another release" in result.stderr, result.stderr
    check_promise(result.returncode == 0, f"the upgrade was refused: {result.stderr!r}")


@mark_known_issue("P11")
def test_grpc_has_each_documented_admin_call():
    text = (REPOSITORY / "docs/admin-api.md").read_text()
    assert "`GET /v1/retention`" in text, "docs/admin-api.md has no such request"
    methods = admin_pb2.DESCRIPTOR.services_by_name["Admin"].methods_by_name
    check_promise(
        "GetRetention" in methods or not re.search(r"gRPC has the same calls[^.,]*\.", text),
        "docs/admin-api.md promises the same calls in gRPC, which lacks GET /v1/retention",
    )


@mark_known_issue("P12")
def test_node_that_starts_without_sequencer_becomes_ready():
    """docs/admin-api.md promises readiness while the bucket shows no new commit."""
    store, running_node, node = start_store(node_count=2)
    node.write_values("acme", {"key": "value"})
    store.sequencers[0].stop_process()
    node.stop_process()
    node.start_process()
    has_become_ready = wait_until(node.is_ready, 40)
    assert running_node.is_ready(), "the node that kept running is not ready either"
    check_promise(has_become_ready, "only the node that kept running is ready after 40 s")
