"""Nodes whose inbound link is slow."""

import itertools
import os
import time
from concurrent.futures import ThreadPoolExecutor

from hosts import Network
from outcomes import check_promise, mark_known_issue
from store import FAILING_INDEX_PUTS, start_store, start_thread, wait_until


def start_writes(node, value_size_bytes, tenant_count):
    """Writes up to 10 values per second to each tenant. The feed carries conditional ones whole."""

    def write_values(tenant):
        connection, value = node.open_connection(), os.urandom(value_size_bytes)
        for index in itertools.count():
            connection.put_key(tenant, f"other-{index}", value, {"If-None-Match": "*"})
            time.sleep(0.1)

    for index in range(tenant_count):
        start_thread(write_values, f"tenant-{index}")


def is_get_slow(node):
    """Returns whether a latest get has no response within 4 s."""
    return node.open_connection(timeout_s=4).get_key("tenant-0", "absent")[0] == 0


@mark_known_issue("HG6")
def test_slow_joining_node_does_not_delay_gets_of_another_node():
    store, node = start_store(profile="instant", network=Network())
    store.set_bucket_faults([{**FAILING_INDEX_PUTS[0], "action": "delay", "delay_ms": 20_000}])
    with ThreadPoolExecutor(16) as executor:
        list(
            executor.map(lambda index: node.load_tenant(f"tenant-{index}", 3, 1 << 20), range(100))
        )
    start_writes(node, value_size_bytes=600_000, tenant_count=2)
    assert not any(is_get_slow(node) for _ in range(20)), "a get is slow before the node joins"
    host = store.add_host()
    host.limit_inbound_rate("2mbit")
    store.start_node(host=host)
    is_delayed = wait_until(lambda: is_get_slow(node), 40)
    check_promise(not is_delayed, "a latest get on the healthy node took over 4 s")


@mark_known_issue("SR1")
def test_replica_that_falls_behind_its_feed_loses_its_reads():
    store, node, slow_node = start_store(
        "--shards=1", node_count=2, profile="instant", network=Network()
    )
    slow_node.host.limit_inbound_rate("4mbit")
    start_writes(node, value_size_bytes=64_000, tenant_count=4)

    def is_routed():
        return slow_node in store.list_replicas("tenant-0")

    is_slow = wait_until(lambda: is_routed() and is_get_slow(slow_node) and is_routed(), 40)
    assert not is_get_slow(node), "the other replica is slow too"
    check_promise(not is_slow, "the routes name a replica whose get took over 4 s")
