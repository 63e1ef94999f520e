"""Admin calls, the command line and their documentation."""

import contextlib
import os
import re
import shutil
import socket
import struct
import subprocess
import time

from logkv.v1 import admin_pb2
from outcomes import check_promise, mark_known_issue
from store import (
    FIXTURE_DIRECTORY,
    REPOSITORY,
    StandInStore,
    Store,
    get_binary,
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


def back_up_format_2_store():
    """Returns a running store of format 2, whose bucket has its backup under `copy/`."""
    store, node = start_store(
        profile="instant", initial_objects=FIXTURE_DIRECTORY / "format-2/bucket", root="source"
    )
    run_cli(node.url, "put", "key", "before").check_returncode()
    command = [get_binary(), "backup", "s3://logkv/copy"]
    subprocess.run(command, env=os.environ | store.variables, check=True)
    return store


@mark_known_issue("S4")
def test_backup_in_format_2_lacks_secret_of_live_store():
    """The object `store` holds the secret from which the keys of the tokens derive."""
    directory = back_up_format_2_store().objects_directory
    descriptors = {(directory / root / "store.object").read_bytes() for root in ("source", "copy")}
    check_promise(len(descriptors) == 2, "the backup's object `store` equals the live one")


@mark_known_issue("L12")
def test_restored_store_in_format_2_reuses_no_txid():
    """A txid that a program has saved then names another state, and its watch skips changes."""
    store = back_up_format_2_store()
    copy = Store(store.bucket.url, root="copy")
    copy.add_sequencer()
    nodes = store.nodes[0], copy.add_node()
    results = [run_cli(node.url, "put", "key", "after") for node in nodes]
    txids = [int(result.stdout.removeprefix("txid ")) for result in results]
    check_promise(txids[0] != txids[1], f"both stores assigned txid {txids[0]}")
