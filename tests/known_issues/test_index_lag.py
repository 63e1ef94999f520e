"""A node's memory while the index lags the writes."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from outcomes import check_promise, mark_known_issue
from store import FAILING_INDEX_PUTS, start_store, wait_until


def fill_tail(store, size_mib, tenant_count, writer_count):
    """Writes `size_mib` values of 1 MiB, or until the timeout."""
    deadline, value = time.monotonic() + 120, os.urandom(1 << 20)

    def write_values(writer_index):
        connection = store.nodes[writer_index % len(store.nodes)].open_connection()
        for index in range(writer_index, size_mib, writer_count):
            tenant = f"tenant-{index % tenant_count}"
            while (
                time.monotonic() < deadline and connection.put_key(tenant, "key", value)[0] != 200
            ):
                time.sleep(0.2)

    with ThreadPoolExecutor(writer_count) as executor:
        list(executor.map(write_values, range(writer_count)))


@mark_known_issue("HG5")
def test_tails_of_all_shards_keep_node_within_its_memory_bound():
    """docs/operations.md allows 2 GiB above `--memory-size`, which is 128 MiB."""
    store, node = start_store(profile="instant")
    store.set_bucket_faults(FAILING_INDEX_PUTS)
    fill_tail(store, size_mib=1800, tenant_count=200, writer_count=48)
    store.set_bucket_faults([])
    limit_mib = 128 + 2048
    is_exceeded = wait_until(lambda: node.get_peak_resident_mib() > limit_mib, 70)
    resident_mib = node.get_peak_resident_mib()
    check_promise(not is_exceeded, f"the node has used {resident_mib} of {limit_mib} MiB")


@mark_known_issue("HG5")
def test_fast_load_keeps_nodes_within_their_memory_bound():
    """The writes outpace the flushes without any fault."""
    store, *nodes = start_store(node_count=3, tmpfs_size="10g")
    fill_tail(store, size_mib=4000, tenant_count=200, writer_count=256)
    limit_mib, resident_mib = 128 + 2048, max(node.get_peak_resident_mib() for node in nodes)
    check_promise(resident_mib <= limit_mib, f"a node has used {resident_mib} of {limit_mib} MiB")
