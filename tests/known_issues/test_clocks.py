"""Steps of the hosts' and the bucket's wall clocks."""

import json
import signal
import time

from fake_clock import FakeClock
from outcomes import check_promise, mark_known_issue
from store import FIXTURE_DIRECTORY, StandInStore, start_store

# An hour after the first commit of the stores in tests/fixtures.
FIXTURE_END_TIME = 1_800_003_600


@mark_known_issue("H19")
def test_writes_succeed_after_bucket_and_client_clocks_step_10_minutes():
    """The commit clock follows a step above a minute only after a twentieth of it."""
    clock = FakeClock()
    _, node = start_store("--shards=2", bucket_variables=clock.variables)
    assert clock.send_put(node)[0] == 200, "a put failed before the step"
    clock.set_offset(600)
    time.sleep(15)
    status, body = clock.send_put(node)
    check_promise(status == 200, f"15 s after the step, a put returned {status} {body}")


@mark_known_issue("NC4")
def test_jitter_of_bucket_clock_does_not_delay_expiry():
    """The bucket's clock leads by 3 s for 8 s of every 30 s, and each lead adds no age."""
    ttl_s, lead_s, normal_delay_s, clock = 150, 3, 2, FakeClock()
    _, node = start_store("--shards=2", bucket_variables=clock.variables)
    node.request_json("PUT", f"/v1/tenants/acme/keys/lock?ttl_ms={ttl_s * 1000}", b"value")
    start_time, connection = time.monotonic(), node.open_connection()
    while connection.get_key("acme", "lock")[0] != 404:
        elapsed_s = time.monotonic() - start_time
        assert elapsed_s < 2 * ttl_s, "the key has not expired"
        clock.set_offset(lead_s if elapsed_s % 30 < 8 else 0)
        node.write_values("acme", {"other": "value"})
    delay_s = time.monotonic() - start_time - ttl_s
    check_promise(delay_s <= normal_delay_s + lead_s, f"the key expired {delay_s:.1f} s late")


@mark_known_issue("L20")
def test_small_steps_in_format_1_add_no_age():
    """After a takeover, at most 20 s of the intervals below 20 s are inferred to be steps."""
    retention_s, clock = 120, FakeClock()
    initial_offset_s = round(FIXTURE_END_TIME - time.time())
    clock.set_offset(initial_offset_s)
    objects_directory = FIXTURE_DIRECTORY / "format-1/bucket"
    store = StandInStore(bucket_variables=clock.variables, initial_objects=objects_directory)
    store.variables |= clock.variables
    store.add_sequencer()
    node = store.add_node()
    store.add_standby()
    settings = {"retention_ms": retention_s * 1000, "destroy_history": True}
    assert clock.send_put(node, "/v1/retention", settings)[0] == 200, "the retention is unchanged"
    start_time, txid = time.monotonic(), json.loads(clock.send_put(node)[1])["txid"]
    for offset_s in range(12, 73, 12):
        clock.set_offset(initial_offset_s + offset_s)
        for _ in range(6):
            time.sleep(1)
            clock.send_put(node)
    store.sequencers[0].stop_process(signal.SIGTERM)
    while (age_s := time.monotonic() - start_time) < retention_s - 10:
        clock.send_put(node)
        status, _ = node.open_connection().get_key("acme", "key", f"?as_of={txid}")
        check_promise(status != 410, f"history expired after {age_s:.0f} of {retention_s} s")
        time.sleep(1)
