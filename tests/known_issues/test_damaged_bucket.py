"""Objects that something other than logkv has deleted, replaced or added."""

import shutil

from outcomes import check_promise, mark_known_issue
from store import start_store, wait_until


def restart_without_segment(store, marker):
    """Kills every process, deletes the segment that contains `marker`, and starts them again."""
    processes = [store.bucket, *store.sequencers, *store.nodes]
    for process in reversed(processes):
        process.stop_process()
    [path] = [
        each for each in store.objects_directory.glob("log/*/*") if marker in each.read_bytes()
    ]
    path.unlink()
    for process in processes:
        process.start_process()


@mark_known_issue("L19")
def test_loss_of_newest_segment_is_reported():
    """No other object shows that the segment existed."""
    store, node = start_store(profile="instant")
    node.write_values("acme", {"key": "acknowledged"})
    restart_without_segment(store, b"acknowledged")
    wait_until(node.is_ready, 30)
    status, _ = node.open_connection().get_key("acme", "key")
    check_promise(status != 404, "an acknowledged key is not found, and nothing reports damage")


@mark_known_issue("L19")
def test_loss_of_indexed_segments_is_reported_while_listings_are_slow():
    """The delay stands for the delete markers of a versioned bucket, which keeps a checkpoint.

    The hint that names the newest manifest is lost as well, or was not written yet.
    """
    store, node = start_store("--shards=1", profile="instant")
    node.write_values("acme", {"earlier": "value"})
    has_checkpoint = wait_until(
        lambda: any(store.objects_directory.glob("checkpoints/state/*")), 30
    )
    assert has_checkpoint, "the store has no checkpoint"
    store.bucket.stop_process()
    for name in ("log", "checkpoints/state"):
        shutil.copytree(store.objects_directory / name, name)
    store.bucket.start_process()
    node.write_values("acme", {"key": "acknowledged"})
    is_indexed = wait_until(lambda: node.get_status().get("tail_record_count") == 0, 60)
    assert is_indexed, "the write is not indexed"
    for process in (node, *store.sequencers, store.bucket):
        process.stop_process()
    for name in ("log", "checkpoints/state"):
        shutil.rmtree(store.objects_directory / name)
        shutil.move(name, store.objects_directory / name)
    shutil.rmtree(store.objects_directory / "watermarks", ignore_errors=True)
    store.bucket.start_process()
    store.set_bucket_faults(
        [{"method": "LIST", "prefix": "index/", "action": "delay", "delay_ms": 50_000}]
    )
    for process in (*store.sequencers, node):
        process.start_process()
    wait_until(node.is_ready, 30)
    status, _ = node.open_connection().get_key("acme", "key")
    check_promise(status != 404, "an acknowledged key is not found, although a manifest names it")
