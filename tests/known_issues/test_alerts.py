"""The metrics from which the alerts are computed."""

import shutil

from outcomes import check_promise, mark_known_issue
from store import start_store


@mark_known_issue("BP3")
def test_corrupt_replay_is_counted_as_request_error():
    """`LogkvDataCorrupt` reads only that counter."""
    store, node = start_store("--shards=1", profile="instant")
    node.load_tenant("acme", key_count=20, value_size_bytes=6000)
    node.wait_for_empty_tail()
    for process in node, store.bucket:
        process.stop_process()
    shutil.rmtree(node.cache_directory)
    for path in list(store.objects_directory.glob("index/**/*transactions.object")):
        path.unlink()
    for process in store.bucket, node:
        process.start_process()
    node.wait_until_ready()
    _, body = node.open_connection().send_request("GET", "/v1/tenants/acme/history")
    assert b"data_corrupt" in body, body[:300]
    error_count = node.sum_metric('logkv_request_errors_total{code="data_corrupt"}')
    check_promise(error_count, "a replay got data_corrupt, and the counter is 0")
