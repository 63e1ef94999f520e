"""A node that has received SIGTERM must serve a shard's last warm replica until another is warm."""

import signal
import time

from outcomes import check_promise, mark_known_issue
from proxies import DelayedLink, SlowLink
from store import run_cli, start_store, wait_until


def start_replacement():
    """Returns a store, its stopping node, and the node that needs minutes to replace that."""
    store, stopping_node = start_store("--shards=1", profile="instant")
    stopping_node.load_tenant("acme", key_count=60, value_size_bytes=500_000)
    stopping_node.wait_for_empty_tail()
    new_node = store.start_node(AWS_ENDPOINT_URL=SlowLink(store.bucket.port, 100_000).url)
    is_loading = wait_until(
        lambda: any(node["missing_bytes"] for node in stopping_node.get_status()["nodes"]), 60
    )
    assert is_loading, "the new node loads nothing"
    return store, stopping_node, new_node


def start_shutdown(node):
    node.child.terminate()
    time.sleep(5)
    assert node.child.poll() is None, "the node has exited before the trigger"


def check_warm_replica(stopping_node, new_node):
    has_exited = wait_until(lambda: stopping_node.child.poll() is not None, 8)
    [shard] = new_node.get_status()["shards"]
    assert new_node.url not in shard["warm_replica_urls"], "the new node is warm too early"
    check_promise(not has_exited, "the node has exited with the shard's last warm replica")


@mark_known_issue("HG13")
def test_stopping_node_keeps_last_warm_replica_after_pause():
    _, stopping_node, new_node = start_replacement()
    start_shutdown(stopping_node)
    stopping_node.child.send_signal(signal.SIGSTOP)
    time.sleep(2.5)
    stopping_node.child.send_signal(signal.SIGCONT)
    check_warm_replica(stopping_node, new_node)


@mark_known_issue("HG13")
def test_stopping_node_keeps_last_warm_replica_during_handoff():
    """The standby's delay lets the old connection close before the new welcome arrives."""
    store, stopping_node, new_node = start_replacement()
    link = DelayedLink(target_port=None, delay_s=0.005)
    link.target_port = store.add_sequencer(f"--advertise=127.0.0.1:{link.port}").port
    assert wait_until(lambda: new_node.get_status()["standby_addresses"], 30), "no standby"
    start_shutdown(stopping_node)
    for _ in range(5):
        handoff = run_cli(new_node.url, "handoff")
        assert handoff.returncode == 0, handoff.stderr
        check_warm_replica(stopping_node, new_node)
