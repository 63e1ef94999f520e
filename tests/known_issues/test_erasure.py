"""Deleted bytes that stay in the bucket."""

import secrets
import time
from unittest import mock

from fake_clock import FakeClock
from outcomes import check_promise, mark_known_issue
from store import (
    FIXTURE_DIRECTORY,
    create_request_id,
    find_files_with_marker,
    start_store,
    wait_until,
)

RETENTION_S = 5
# docs/tenants.md allows the retention plus 90 s.
ERASURE_TIMEOUT_S = RETENTION_S + 110
FIXTURE_TIME_S = 1_800_001_000
MARKER = secrets.token_hex(16)


def check_erasure(node, tenant, directory):
    """Deletes `tenant`, after which no file under `directory` may keep `MARKER`."""
    assert find_files_with_marker(directory, MARKER), "no file has the marker"
    node.delete_tenant(tenant)
    wait_until(lambda: not find_files_with_marker(directory, MARKER), ERASURE_TIMEOUT_S, 2)
    paths = find_files_with_marker(directory, MARKER)
    check_promise(not paths, f"{ERASURE_TIMEOUT_S} s after the deletion, the marker is in {paths}")


@mark_known_issue("SE7")
def test_brief_step_of_bucket_clock_does_not_stop_erasure_in_format_4():
    """A client takes its request ID from a node that has only the bucket's time."""
    clock, objects = FakeClock(), FIXTURE_DIRECTORY / "format-4/bucket"
    # The bucket and the request IDs continue from the fixture's time.
    offset_s, get_real_time = round(FIXTURE_TIME_S - time.time()), time.time
    mock.patch("time.time", side_effect=lambda: get_real_time() + offset_s).start()
    clock.set_offset(offset_s)
    store, node = start_store(
        profile="instant", initial_objects=objects, bucket_variables=clock.variables
    )
    retention = {"retention_ms": RETENTION_S * 1000, "destroy_history": True}
    node.request_json("PUT", "/v1/retention", retention)
    node.write_values("acme", {"key": "value"})
    [sequencer] = store.sequencers
    for process in sequencer, node:
        process.stop_process()
    clock.set_offset(offset_s + 3600)
    time.sleep(1.5)
    for process in sequencer, node:
        process.start_process()
    node.wait_until_ready()
    headers = {"Idempotency-Key": str(create_request_id(3600))}
    status, body = node.open_connection().put_key("acme", "key", headers=headers)
    assert status == 200, f"the put during the step returned {status} {body}"
    clock.set_offset(offset_s)
    store.add_standby()
    node.write_values("erased", {"key": MARKER})
    check_erasure(node, "erased", store.objects_directory)
