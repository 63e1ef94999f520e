"""What a copy of a store shares with its original."""

import contextlib
import json
import os
import shutil
import subprocess
import time

from outcomes import check_promise, mark_known_issue
from store import FIXTURE_DIRECTORY, StandInStore, get_binary, start_store, wait_until


@mark_known_issue("L17")
def test_clone_refuses_earlier_token_of_its_original():
    """Hard links keep the time of the object `store`, as a disk snapshot does."""
    store, node = start_store("--shards=1", profile="instant")
    token = node.create_token("acme")
    time.sleep(12)
    shutil.copytree(store.objects_directory, "clone/bucket/objects", copy_function=os.link)
    with contextlib.chdir("clone"):
        clone = StandInStore("instant")
        clone.add_sequencer()
        clone_node = clone.add_node()
    status, _ = clone_node.open_connection(token).put_key("acme", "key")
    assert status in (200, 401), status
    check_promise(status == 401, "the original's token has written to the clone")


@mark_known_issue("S10")
def test_copy_refuses_token_of_release_0_1():
    """The store is a copy of the fixture's bucket, in which release 0.1 created the token."""
    directory = FIXTURE_DIRECTORY / "format-1"
    token = json.loads((directory / "expected.json").read_text())["valid_token"]
    _, node = start_store(profile="instant", initial_objects=directory / "bucket")
    status, _ = node.open_connection(token).get_key("acme", "key")
    assert status in (200, 401, 403, 404), status
    check_promise(status == 401, "the copy has authenticated the original's token")


@mark_known_issue("RI2")
def test_descriptor_from_backup_repairs_live_store():
    """The backup's object `store` has another secret."""
    store, node = start_store(profile="instant", root="source")
    token = node.create_token("acme")
    command = [get_binary(), "backup", "s3://logkv/copy"]
    subprocess.run(command, env=os.environ | store.variables, check=True)
    processes = [store.bucket, *store.sequencers, node]
    for process in reversed(processes):
        process.stop_process()
    directory = store.objects_directory
    shutil.copy(directory / "copy/store.object", directory / "source/store.object")
    for process in processes:
        process.start_process()
    assert wait_until(node.is_ready, 30), "the node is not ready"
    status, _ = node.open_connection(token).put_key("acme", "key")
    check_promise(status == 200, f"a put with the store's own token returned {status}")
