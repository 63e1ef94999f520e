"""Stores that continue one log in the same lane.

A shared txid depends on random offsets, so these tests check the lanes, which make it possible
(journal/txid-ranges.md).
"""

import shutil

from outcomes import check_promise, mark_known_issue
from store import start_store, wait_until

TXIDS_PER_SECOND = 4_000_000


def check_lanes(store, node, roots):
    """Starts the store on each of the two `roots`, and compares the lanes of their next txids."""
    txids = []
    for root in roots:
        store.restart_on_root(root)
        txids.append(node.write_values("acme", {"key": root}))
    lanes = {txid % TXIDS_PER_SECOND < TXIDS_PER_SECOND // 2 for txid in txids}
    check_promise(len(lanes) == 2, f"the txids {txids} of {roots} are in one lane")


def move_objects(store, source, destination):
    store.bucket.stop_process()
    shutil.move(source, destination)
    store.bucket.start_process()
    store.get_bucket_counter("log", "put_count")


@mark_known_issue("WA1")
def test_two_copies_of_one_store_use_different_lanes():
    store, node = start_store("--shards=1", profile="instant", root="source")
    node.write_values("acme", {"key": "copied"})
    for root in "first", "second":
        store.run_command("backup", f"s3://logkv/{root}")
    check_lanes(store, node, ["first", "second"])


@mark_known_issue("WA23")
def test_restored_store_and_its_copy_without_recorded_lane_use_different_lanes():
    """Release 0.4 ignores the source's copy records, so this backup runs without them.

    The segment that has opened the source expires before it.
    """
    store, node = start_store("--shards=1", "--retention=5s", profile="instant", root="source")
    node.write_values("acme", {"key": "copied"})
    store.run_command("backup", "s3://logkv/restored")
    store.restart_on_root("restored")
    directory = store.objects_directory / "restored"
    has_checkpoint = wait_until(lambda: any(directory.glob("checkpoints/state/*")), 60)
    assert has_checkpoint, "the restored store has no checkpoint"
    epoch = node.get_status()["epoch"]
    first_segment = min(directory.glob(f"log/{epoch:010}/*"))
    assert int(first_segment.stem) == 0, f"{first_segment} is not the first segment"
    assert wait_until(lambda: not first_segment.exists(), 180), f"{first_segment} remains"
    for process in node, *store.sequencers:
        process.stop_process()
    move_objects(store, directory / "copy/records", "records")
    store.run_command("backup", "s3://logkv/copy")
    move_objects(store, "records", directory / "copy/records")
    check_lanes(store, node, ["restored", "copy"])
