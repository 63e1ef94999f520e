"""Limits of a large cluster, at a small scale."""

import time

from outcomes import check_promise, mark_known_issue
from store import find_files_with_marker, start_store, start_thread, wait_until


@mark_known_issue("H22")
def test_tenant_token_works_without_sequencer_after_change_of_settings():
    """The first reading of the log is slow, as at the request budget of a node among hundreds."""
    store, node = start_store("--shards=1", profile="instant")
    connection = node.open_connection(node.create_token("acme"))
    failed_flushes = {"method": "PUT", "prefix": "index/", "action": "fail"}
    store.set_bucket_faults([failed_flushes])
    txids = [node.write_values("acme", {"key": "value"}) for _ in range(200)]
    query = f"?as_of={txids[-1]}"
    assert connection.get_key("acme", "key", query)[0] == 200

    # Slots 0 to 99 are in the tail, and only the whole reading needs them.
    prefix = "log/0000000001/0000000000"
    slow_gets = {"method": "GET", "prefix": prefix, "action": "delay", "delay_ms": 40_000}
    # The change is stored, but neither the sequencer nor the node learns that it has committed.
    lost_responses = {"method": "PUT", "prefix": "log/", "action": "drop_response"}
    store.set_bucket_faults([failed_flushes, slow_gets, lost_responses])
    other_tenant, log_directory = "tenant-with-new-limits", store.objects_directory / "log"
    path, body = f"/v1/tenants/{other_tenant}/limits", {"writes_per_s": 1000}
    start_thread(node.open_connection().send_request, "PUT", path, body)
    is_stored = wait_until(lambda: find_files_with_marker(log_directory, other_tenant), 10, 0.01)
    assert is_stored, "no segment has the change"
    store.sequencers[0].stop_process()

    start_time = time.monotonic()
    while (elapsed_s := time.monotonic() - start_time) < 35:
        status, response = connection.get_key("acme", "key", query)
        message = f"after {elapsed_s:.0f} s, a get at a txid returned {status} {response}"
        assert status in (200, 503), message
        check_promise(status == 200, message)
        time.sleep(0.5)
