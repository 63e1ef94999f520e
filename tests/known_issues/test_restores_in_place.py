"""A root that returns to an earlier state, while the object `store` keeps its modification time."""

import os
import shutil
import time

from outcomes import check_promise, mark_known_issue
from store import start_store, start_thread, wait_until


def copy_root(store):
    shutil.copytree(store.objects_directory, "copy", copy_function=os.link)


def restore_root(store):
    store.bucket.stop_process()
    shutil.rmtree(store.objects_directory)
    shutil.move("copy", store.objects_directory)
    store.bucket.start_process()


@mark_known_issue("L18")
def test_no_write_is_acknowledged_after_restore_of_copy_with_gap():
    """A copy from during a slow upload has the last segment, but not its predecessor."""
    store, node = start_store("--shards=1", profile="instant")
    node.write_values("acme", {"key": "copied"})
    time.sleep(12)
    last_path = max(store.objects_directory.glob("log/*/*"))
    slot = f"{int(last_path.stem) + 1:0{len(last_path.stem)}}"
    prefix = f"log/{last_path.parent.name}/{slot}"
    store.set_bucket_faults(
        [{"method": "PUT", "prefix": prefix, "action": "delay", "delay_ms": 3000}]
    )
    start_thread(node.open_connection().put_key, "acme", "slow")
    time.sleep(0.5)
    start_thread(node.open_connection().put_key, "acme", "second")
    time.sleep(1)
    copy_root(store)
    is_committed = wait_until(lambda: node.open_connection().get_key("acme", "slow")[0] == 200, 20)
    assert is_committed, "the slow write has not committed"
    restore_root(store)
    assert not last_path.with_stem(slot).exists(), "the copy has the slow segment"
    status, _ = node.open_connection().put_key("acme", "later")
    check_promise(status != 200, "a write was acknowledged after a gap in the log")


@mark_known_issue("R2I7")
def test_restore_that_keeps_descriptor_reuses_no_txid():
    store, node = start_store("--shards=1", profile="instant")
    node.write_values("acme", {"key": "copied"})
    txids = []
    for change_root in (copy_root, restore_root):
        for process in (node, *store.sequencers):
            process.stop_process()
        change_root(store)
        for process in (*store.sequencers, node):
            process.start_process()
        txids.append(node.write_values("acme", {"key": change_root.__name__}))
    check_promise(txids[0] != txids[1], f"txid {txids[0]} was assigned twice")
