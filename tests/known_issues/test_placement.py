"""The placement in a store of format 4, whose nodes' reports lack the fields of format 5."""

import os
import time
from unittest import mock

from hosts import Network
from outcomes import check_promise, mark_known_issue
from store import (
    FAILING_INDEX_PUTS,
    FIXTURE_DIRECTORY,
    run_cli,
    start_store,
    start_thread,
    wait_until,
)


def start_format_4_store(**options):
    """Gives the request IDs the fixture's commit clock, which may lead this host's clock."""
    objects = FIXTURE_DIRECTORY / "format-4/bucket"
    store, *nodes = start_store(profile="instant", initial_objects=objects, **options)
    offset_s, get_real_time = nodes[0].get_clock_offset_s(), time.time
    mock.patch("time.time", side_effect=lambda: get_real_time() + offset_s).start()
    return store, *nodes


@mark_known_issue("HG4")
def test_index_lag_assigns_no_shard_to_drained_node_in_format_4():
    """The drained node uploads nothing, so it passes for the only one that has the bucket."""
    store, node, *_, drained_node = start_format_4_store(node_count=3)
    drain = run_cli(node.url, "node", "drain", drained_node.url, "--wait")
    assert drain.returncode == 0, drain.stderr
    store.set_bucket_faults(FAILING_INDEX_PUTS)
    for index in range(100):
        node.write_values(f"tenant-{index}", {"key": "value"})

    def count_shards():
        return sum(drained_node.url in each["replica_urls"] for each in node.get_status()["shards"])

    has_shards = wait_until(count_shards, 60, 0.5)
    check_promise(not has_shards, f"the drained node serves {count_shards()} shards")


@mark_known_issue("SR1")
def test_replica_that_falls_behind_its_feed_loses_its_reads_in_format_4():
    store, node, slow_node = start_format_4_store(node_count=2, network=Network())
    slow_node.host.limit_inbound_rate("4mbit")

    def write_values():
        """The feed carries conditional writes whole."""
        connection = node.open_connection()
        while True:
            key, value = os.urandom(8).hex(), os.urandom(64_000)
            connection.put_key("tenant-0", key, value, {"If-None-Match": "*"})
            time.sleep(0.1)

    for _ in range(4):
        start_thread(write_values)

    def is_routed():
        return slow_node in store.list_replicas("tenant-0")

    def is_get_slow(replica):
        return replica.open_connection(timeout_s=4).get_key("tenant-0", "absent")[0] == 0

    is_slow = wait_until(lambda: is_routed() and is_get_slow(slow_node) and is_routed(), 40)
    assert not is_get_slow(node), "the other replica is slow too"
    check_promise(not is_slow, "the routes name a replica whose get took over 4 s")
