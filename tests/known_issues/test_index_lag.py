"""A node's memory while the uploads under index/ fail."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from outcomes import check_promise, mark_known_issue
from store import FAILING_INDEX_PUTS, start_store, wait_until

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


@mark_known_issue("HG5")
def test_tails_of_all_shards_keep_node_within_its_memory_bound():
    """docs/operations.md allows 2 GiB above `--memory-size`, which is 128 MiB."""
    store, node = start_store(profile="instant")
    fill_tail(store, size_mib=1800, tenant_count=200)
    store.set_bucket_faults([])
    limit_mib = 128 + 2048
    is_exceeded = wait_until(lambda: node.get_peak_resident_mib() > limit_mib, 70)
    resident_mib = node.get_peak_resident_mib()
    check_promise(not is_exceeded, f"the node has used {resident_mib} of {limit_mib} MiB")
