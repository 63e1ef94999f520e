"""Objects that something other than logkv has deleted, replaced or added."""

import time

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


@mark_known_issue("SE24")
def test_starting_node_refuses_lost_revocation_during_slow_search():
    """A manifest proves the loss, but the node serves before its listings find that manifest."""
    store, node = start_store("--shards=1", profile="instant")
    token, txid = node.create_token("acme"), node.write_values("acme", {"key": "secret"})
    node.wait_for_empty_tail()
    time.sleep(4)
    earlier_paths = set(store.objects_directory.rglob("*"))
    node.request_json("POST", "/v1/tokens/revoke", {"token": token})
    node.write_values("acme", {"other": "value"})
    node.wait_for_empty_tail()
    for process in node, *store.sequencers, store.bucket:
        process.stop_process()
    for prefix in "log", "checkpoints":
        for path in set((store.objects_directory / prefix).rglob("*.object")) - earlier_paths:
            path.unlink()
    store.bucket.start_process()
    delay = {"method": "LIST", "action": "delay", "delay_ms": 50_000}
    store.set_bucket_faults([delay | {"prefix": prefix} for prefix in ("index/", "watermarks/")])
    connection = store.start_node().open_connection(token)
    has_read = wait_until(lambda: connection.get_key("acme", "key", f"?as_of={txid}")[0] == 200, 30)
    check_promise(not has_read, "the revoked token has read the key")
