"""The placement and the processes' memory while the uploads under index/ fail."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from outcomes import check_promise, mark_known_issue
from store import FAILING_INDEX_PUTS, StandInStore, run_cli, start_store, wait_until

WRITER_COUNT = 48


def fill_tail(store, size_mib, tenant_count):
    """Fails the index's uploads, and writes `size_mib` values of 1 MiB or until the timeout."""
    store.set_bucket_faults(FAILING_INDEX_PUTS)
    deadline, value = time.monotonic() + 120, os.urandom(1 << 20)

    def write_values(writer_index):
        connection = store.nodes[writer_index % len(store.nodes)].open_connection()
        for index in range(writer_index, size_mib, WRITER_COUNT):
            tenant = f"tenant-{index % tenant_count}"
            while (
                time.monotonic() < deadline and connection.put_key(tenant, "key", value)[0] != 200
            ):
                time.sleep(0.2)

    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        list(executor.map(write_values, range(WRITER_COUNT)))


@mark_known_issue("HG4")
def test_index_lag_assigns_no_shard_to_drained_node():
    """The drained node uploads nothing, so it passes for the only one that has the bucket."""
    store, node, *_, drained_node = start_store(node_count=4, profile="instant")
    drain = run_cli(node.url, "node", "drain", drained_node.url, "--wait")
    assert drain.returncode == 0, drain.stderr
    store.set_bucket_faults(FAILING_INDEX_PUTS)
    for index in range(100):
        node.write_values(f"tenant-{index}", {"key": "value"})

    def count_shards():
        return sum(drained_node.url in each["replica_urls"] for each in node.get_status()["shards"])

    has_shards = wait_until(count_shards, 60, 0.5)
    check_promise(not has_shards, f"the drained node serves {count_shards()} of 16 shards")


@mark_known_issue("HG5")
def test_catch_ups_keep_sequencer_within_four_times_its_memory_size():
    """deploy/kubernetes/sequencer.yaml has that ratio of the limit to `--memory-size`."""
    store, limit_mib = StandInStore(), 2048
    sequencer = store.add_sequencer(memory_size=f"{limit_mib // 4}MiB")
    nodes = store.add_nodes(6)
    fill_tail(store, size_mib=1100, tenant_count=200)
    for node in nodes[:2]:
        node.stop_process()
        node.start_process()
    is_exceeded = wait_until(lambda: sequencer.get_peak_resident_mib() > limit_mib, 45)
    resident_mib = sequencer.get_peak_resident_mib()
    check_promise(not is_exceeded, f"the sequencer has used {resident_mib} of {limit_mib} MiB")


@mark_known_issue("HG5")
def test_flush_after_index_lag_keeps_node_within_its_memory_bound():
    """docs/operations.md allows 2 GiB above `--memory-size`, which is 128 MiB."""
    store, node = start_store(profile="instant")
    fill_tail(store, size_mib=1150, tenant_count=1)
    store.set_bucket_faults([])
    limit_mib = 128 + 2048
    is_exceeded = wait_until(lambda: node.get_peak_resident_mib() > limit_mib, 70)
    resident_mib = node.get_peak_resident_mib()
    check_promise(not is_exceeded, f"the node has used {resident_mib} of {limit_mib} MiB")
