"""Standbys that do not take over, and sequencers that cannot serve the store."""

from outcomes import check_promise, mark_known_issue
from proxies import HoldingLink
from store import start_store, wait_until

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
