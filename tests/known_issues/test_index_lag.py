"""A node's resident memory while the index lags the writes."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from outcomes import check_promise, mark_known_issue
from store import FAILING_INDEX_PUTS, StandInStore, wait_until

WRITER_COUNT = 48
TENANT_COUNT = 200


def get_peak_resident_mib(process):
    status = Path(f"/proc/{process.child.pid}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) >> 10


def fill_tails(node, size_mib, timeout_s):
    """Writes `size_mib` values of 1 MiB, or as many as are admitted within `timeout_s`."""
    deadline, value = time.monotonic() + timeout_s, os.urandom(1 << 20)

    def write_values(writer_index):
        connection = node.open_connection()
        for index in range(writer_index, size_mib, WRITER_COUNT):
            tenant = f"tenant-{index % TENANT_COUNT}"
            while (
                time.monotonic() < deadline and connection.put_key(tenant, "key", value)[0] != 200
            ):
                time.sleep(0.2)

    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        list(executor.map(write_values, range(WRITER_COUNT)))


@mark_known_issue("HG93")
def test_small_node_that_joins_in_an_index_lag_stays_within_its_memory_bound():
    """docs/operations.md allows 2 GiB above `--memory-size`, which is 128 MiB."""
    store = StandInStore(profile="instant")
    store.add_sequencer()
    large_node = store.add_node(memory_size="3GiB")
    store.set_bucket_faults(FAILING_INDEX_PUTS)
    fill_tails(large_node, size_mib=2000, timeout_s=60)
    tail_mib = large_node.get_status()["tail_size_bytes"] >> 20
    assert tail_mib > 1700, f"the tails have {tail_mib} MiB; expected over 1700"
    small_node = store.start_node()
    large_node.stop_process()
    limit_mib = 128 + 2048
    is_exceeded = wait_until(lambda: get_peak_resident_mib(small_node) > limit_mib, 90)
    peak_mib = get_peak_resident_mib(small_node)
    message = f"with tails of {tail_mib} MiB, the node has used {peak_mib} of {limit_mib} MiB"
    check_promise(not is_exceeded, message)
    print(message)
