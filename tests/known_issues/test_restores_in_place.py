"""A root that returns to an earlier state, while the object `store` keeps its modification time."""

import os
import random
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
def test_no_write_is_acknowledged_just_after_removal_of_recent_segment():
    """Under load, a write waits for no check of a segment that has just been uploaded."""
    store, node = start_store("--shards=1", profile="instant")
    node.write_values("acme", {"key": "copied"})
    last_path = max(store.objects_directory.glob("log/*/*"))
    path = last_path.with_stem(f"{int(last_path.stem) + 100:0{len(last_path.stem)}}")
    prefix = f"log/{path.parent.name}/{path.stem}"
    store.set_bucket_faults(
        [
            {"method": "HEAD", "prefix": prefix, "action": "delay", "delay_ms": 3000},
            {"method": "PUT", "prefix": "log/", "action": "delay", "delay_ms": 100},
        ]
    )

    def write_keys(connection):
        while connection.put_key("acme", "key")[0] == 200:
            time.sleep(random.uniform(0, 0.1))

    for _ in range(30):
        start_thread(write_keys, node.open_connection())
    assert wait_until(path.exists, 30, interval_s=0.002), "the segment was not uploaded"
    path.unlink()
    status, _ = node.open_connection().put_key("acme", "later")
    check_promise(status != 200, "a write was acknowledged after a gap in the log")


@mark_known_issue("R2I7")
def test_restore_that_keeps_descriptor_refuses_lost_txid():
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
    assert txids[0] < txids[1], f"the restored store continued at {txids[1]} after {txids[0]}"
    status, value = node.open_connection().get_key("acme", "key", f"?as_of={txids[0]}")
    check_promise(status != 200, f"a get at the lost txid {txids[0]} returned {value}")
