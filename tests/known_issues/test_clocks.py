"""Steps of the hosts' and the bucket's wall clocks."""

import time

from fake_clock import FakeClock
from outcomes import check_promise, mark_known_issue
from store import StandInStore, start_store


@mark_known_issue("H19")
def test_setting_changes_after_bucket_and_client_clocks_step_3_hours():
    """The commit clock holds the step back, and a change is ordered by its request ID's time."""
    clock = FakeClock()
    _, node = start_store("--shards=2", bucket_variables=clock.variables)
    assert clock.send_put(node)[0] == 200, "a put failed before the step"
    clock.set_offset(3 * 3600)
    time.sleep(15)
    assert clock.send_put(node)[0] == 200, "a put failed after the step"
    status, body = clock.send_put(node, "/v1/retention", b'{"retention_ms": 8640000000}')
    check_promise(status == 200, f"15 s after the step, the change returned {status} {body}")


@mark_known_issue("NC4")
def test_jitter_of_shared_clock_does_not_delay_expiry():
    """The bucket's and the sequencer's clock lead by 7 s for 4 s of every 30 s."""
    ttl_s, lead_s, normal_delay_s, clock = 150, 7, 2, FakeClock()
    store = StandInStore(bucket_variables=clock.variables)
    store.add_sequencer("--shards=2", **clock.variables)
    (node,) = store.add_nodes(1)
    node.request_json("PUT", f"/v1/tenants/acme/keys/lock?ttl_ms={ttl_s * 1000}", b"value")
    start_time, connection = time.monotonic(), node.open_connection()
    while connection.get_key("acme", "lock")[0] != 404:
        elapsed_s = time.monotonic() - start_time
        assert elapsed_s < 2 * ttl_s, "the key has not expired"
        clock.set_offset(lead_s if elapsed_s % 30 < 4 else 0)
        node.write_values("acme", {"other": "value"})
    delay_s = time.monotonic() - start_time - ttl_s
    check_promise(delay_s <= normal_delay_s + lead_s, f"the key expired {delay_s:.1f} s late")
