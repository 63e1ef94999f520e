"""The admin events of the two changes that the next sequencer completes."""

from concurrent.futures import ThreadPoolExecutor

from outcomes import check_promise, mark_known_issue
from proxies import HoldingLink
from store import FIXTURE_DIRECTORY, StandInStore, wait_until


def start_linked_store(**store_options):
    """Returns a store, its node, and its first sequencer's link to the bucket."""
    store = StandInStore(profile="instant", **store_options)
    link = HoldingLink(store.bucket.port)
    store.add_sequencer(AWS_ENDPOINT_URL=link.url)
    return store, store.add_node(), link


def count_events(node, action):
    events = node.request_json("GET", "/v1/admin-history")["events"]
    return sum(event["action"] == action for event in events)


@mark_known_issue("WA36")
def test_handoff_from_sequencer_whose_uploads_hang_has_event():
    store, node, link = start_linked_store()
    store.add_standby()
    epoch = node.get_status()["epoch"]
    link.marker = b"PUT /logkv/log/"
    node.request_json("POST", f"/v1/handoff?epoch={epoch}")
    has_event = wait_until(lambda: count_events(node, "handoff") == 1, 10)
    check_promise(has_event, f"the handoff succeeded with {count_events(node, 'handoff')} events")


@mark_known_issue("WA36")
def test_upgrade_whose_sequencer_is_killed_has_one_event():
    """The sequencer is killed after the event's commit, and before its claim in the new format."""
    store, node, link = start_linked_store(initial_objects=FIXTURE_DIRECTORY / "format-4/bucket")
    initial_count = count_events(node, "upgrade_format")
    link.marker = b"PUT /logkv/epochs/"
    with ThreadPoolExecutor() as executor:
        upgrade = executor.submit(node.request_json, "PUT", "/v1/format", {"format_version": 5})
        assert wait_until(lambda: link.requests, 30), "the sequencer has sent no claim"
        store.sequencers[0].stop_process()
        store.add_sequencer()
        upgrade.result()
    event_count = count_events(node, "upgrade_format") - initial_count
    check_promise(event_count == 1, f"one upgrade has {event_count} events")
