"""Segment uploads that hang on a fast link."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from outcomes import check_promise, mark_known_issue
from store import start_store


@mark_known_issue("R2L2")
def test_segment_uploads_that_hang_for_3_s_fail_no_write():
    """The first timeout lowers the upload limit, so the oldest segment's repetition waits."""
    writer_count, write_count, interval_s = 80, 10, 2
    store, node = start_store("--shards=2")
    store.add_standby()

    def set_upload_delay(delay_ms):
        fault = {"method": "PUT", "prefix": "log/", "action": "delay", "delay_ms": delay_ms}
        store.set_bucket_faults([fault])

    def write_values(index):
        """Returns the statuses of the writer's puts."""
        connection, value, statuses = node.open_connection(), os.urandom(70_000), []
        time.sleep(interval_s * index / writer_count)
        for _ in range(write_count):
            next_time = time.monotonic() + interval_s
            statuses.append(connection.put_key(f"tenant-{index % 8}", str(index), value)[0])
            time.sleep(max(0, next_time - time.monotonic()))
        return statuses

    set_upload_delay(700)
    with ThreadPoolExecutor(writer_count) as executor:
        results = executor.map(write_values, range(writer_count))
        time.sleep(8)
        set_upload_delay(20_000)
        time.sleep(3)
        set_upload_delay(700)
        failure_count = sum(status != 200 for statuses in results for status in statuses)
    message = f"{failure_count} puts failed, and the epoch is {node.get_status()['epoch']}"
    check_promise(failure_count == 0, message)
