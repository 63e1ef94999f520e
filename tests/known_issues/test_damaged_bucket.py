"""Objects that something other than logkv has deleted, replaced or added."""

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
