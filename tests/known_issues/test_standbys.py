"""Standbys that do not take over, and sequencers that cannot serve the store."""

import time

from outcomes import check_promise, mark_known_issue
from proxies import HoldingLink
from store import start_store, start_thread, wait_until

OTHER_SECRET = {"LOGKV_CLUSTER_SECRETS": "another-secret-of-the-known-issues"}


@mark_known_issue("BP1")
def test_standby_whose_puts_fail_is_reported():
    store, node = start_store("--shards=1", profile="instant")
    link = HoldingLink(store.bucket.port)
    store.add_standby(AWS_ENDPOINT_URL=link.url)
    assert wait_until(lambda: not node.get_status()["problems"], 30), "the status has a problem"
    link.marker = b"PUT /"
    is_reported = wait_until(lambda: node.get_status()["problems"], 60, 1)
    check_promise(
        is_reported, "the status is healthy 60 s after the only standby has lost its PUTs"
    )


@mark_known_issue("BP2")
def test_sequencer_with_another_secret_claims_no_epoch_after_death_of_holder():
    store, _ = start_store("--shards=1", profile="instant")
    store.sequencers[0].stop_process()
    initial_count = store.get_bucket_counter("epochs", "object_count")
    store.add_sequencer(**OTHER_SECRET)
    has_claimed = wait_until(
        lambda: store.get_bucket_counter("epochs", "object_count") > initial_count, 30
    )
    check_promise(not has_claimed, "a sequencer that no node can join has claimed an epoch")


@mark_known_issue("HG20")
def test_handoff_does_not_stop_writes_while_listings_fail():
    store, node = start_store("--shards=1")
    store.add_standby()
    store.set_bucket_faults([{"method": "LIST", "action": "fail"}])
    time.sleep(3)
    assert node.wait_for_write(5), "the holder acknowledges no write during the fault"
    start_thread(node.open_connection().send_request, "POST", "/v1/handoff?epoch=1")
    time.sleep(2)
    check_promise(node.wait_for_write(10), "no write has succeeded for 10 s after the handoff")


@mark_known_issue("HG21")
def test_standby_replaces_dead_holder_that_had_another_secret():
    store, wrong_node = start_store("--shards=1", profile="instant")
    wrong_processes = [*store.sequencers, wrong_node]
    for process in wrong_processes:
        process.stop_process()
        process.variables |= OTHER_SECRET
    for process in wrong_processes:
        process.start_process()
    wrong_node.write_values("acme", {"key": "value"})
    store.add_sequencer()
    time.sleep(3)
    node, *_ = [store.start_node() for _ in range(3)]
    time.sleep(5)
    for process in wrong_processes:
        process.stop_process()
    check_promise(
        node.wait_for_write(50), "no write has succeeded for 50 s after the holder's death"
    )
