"""A sequencer whose link to the bucket is slow."""

import os
import threading
import time

from outcomes import check_promise, mark_known_issue
from proxies import SlowLink
from store import StandInStore, start_thread


@mark_known_issue("D2L1")
def test_large_writes_commit_on_sequencer_link_of_10_mbit():
    """The writes need 21 s of the link. The first epoch's abandoned uploads go first."""
    timeout_s, store = 90, StandInStore()
    link = SlowLink(store.bucket.port, bytes_per_s=1_250_000)
    store.add_sequencer(AWS_ENDPOINT_URL=link.url)
    node, commits = store.add_node(), threading.Semaphore(0)
    assert node.wait_for_write(30), "a small write fails"

    def write_until_committed():
        value, path = os.urandom(400_000).hex(), "/v1/tenants/acme/transactions"
        body = {"mutations": [{"op": "put", "key": key, "value": value} for key in "abcd"]}
        while node.open_connection().send_request("POST", path, body)[0] != 200:
            time.sleep(1)
        commits.release()

    for _ in range(8):
        start_thread(write_until_committed)
    deadline = time.monotonic() + timeout_s
    commit_count = sum(
        commits.acquire(timeout=max(0, deadline - time.monotonic())) for _ in range(8)
    )
    check_promise(commit_count == 8, f"{commit_count} of 8 writes committed in {timeout_s} s")
