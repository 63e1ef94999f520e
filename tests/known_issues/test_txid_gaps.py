"""Searches across the txids that a new epoch skips."""

import os
import signal
import time

from outcomes import check_promise, mark_known_issue
from store import start_store, wait_until


@mark_known_issue("R3I1")
def test_shorter_retention_frees_full_bucket_after_restart_of_sequencer():
    """Without the restart, writes resume after about 140 s."""
    store, node = start_store("--shards=1", profile="instant", tmpfs_size="64m")
    has_reserve = wait_until(lambda: store.get_bucket_counter("reserve", "object_count") == 64, 30)
    assert has_reserve, "the reserve is incomplete"
    store.sequencers[0].stop_process(signal.SIGTERM)
    store.sequencers[0].start_process()
    time.sleep(5)
    store.set_bucket_faults([{"method": "PUT", "prefix": "index/", "action": "fail"}])
    assert node.wait_for_write(30), "a write fails after the restart"
    connection = node.open_connection()

    def write_value():
        return connection.put_key("acme", "key", os.urandom(500_000))[0] == 200

    assert wait_until(lambda: not write_value(), 60), "the bucket did not fill"
    store.set_bucket_faults([])
    node.set_retention(5)
    has_resumed = wait_until(lambda: connection.put_key("acme", "key")[0] == 200, 190, 10)
    check_promise(has_resumed, "writes are still refused after 190 s")
