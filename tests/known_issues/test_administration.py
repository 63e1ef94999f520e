"""Admin calls, the command line and their documentation."""

import contextlib
import os
import re
import shutil
import socket
import struct
import time

from logkv.v1 import admin_pb2
from outcomes import check_promise, mark_known_issue
from store import (
    FIXTURE_DIRECTORY,
    REPOSITORY,
    StandInStore,
    run_cli,
    start_store,
    start_thread,
    wait_until,
)


@mark_known_issue("S10")
def test_unauthenticated_handshake_does_not_block_format_upgrade():
    """A handshake's version is reported as another release before its proof is checked."""
    store = StandInStore("instant", initial_objects=FIXTURE_DIRECTORY / "format-2/bucket")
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


@mark_known_issue("L17")
def test_put_to_cloned_bucket_leaves_original_unchanged():
    """Hard links keep the time of the object `store`, as a disk snapshot does."""
    store, node = start_store("--shards=1", profile="instant")
    node.write_values("acme", {"key": "original"})
    time.sleep(12)
    shutil.copytree(store.objects_directory, "clone/bucket/objects", copy_function=os.link)
    with contextlib.chdir("clone"):
        clone = StandInStore("instant")
        clone.add_sequencer()
        clone_node = clone.add_node()
    clone_node.write_values("acme", {"key": "clone"})
    response = node.open_connection().get_key("acme", "key")
    assert response[0] == 200, response
    check_promise(response[1] == b"original", "a put to the clone overwrote the original's key")
