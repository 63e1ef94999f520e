"""A running node that cannot reach the bucket."""

import time

from outcomes import check_promise, mark_known_issue
from proxies import HoldingLink
from store import start_store


@mark_known_issue("R3I4")
def test_node_without_bucket_forwards_writes_to_restarted_sequencer():
    store, other_node = start_store("--shards=1", profile="instant")
    link = HoldingLink(store.bucket.port)
    node = store.add_node(AWS_ENDPOINT_URL=link.url)
    time.sleep(3)
    link.marker = b"HTTP/1.1"
    assert node.wait_for_write(30), "a write fails before the restart"
    store.sequencers[0].stop_process()
    store.sequencers[0].start_process()
    assert other_node.wait_for_write(30), "the sequencer has not restarted"
    check_promise(node.wait_for_write(20), "the node refuses writes 20 s after the restart")
