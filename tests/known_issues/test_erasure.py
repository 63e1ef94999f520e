"""Deleted data that outlives the bounds of docs/tenants.md#when-the-bytes-are-gone."""

import secrets
import time

from outcomes import check_promise, mark_known_issue
from store import find_files_with_marker, start_store, wait_until

RETENTION_S = 2
BUCKET_BOUND_S = RETENTION_S + 90
CACHE_BOUND_S = RETENTION_S + 100
MARGIN_S = 20


def create_marker():
    """Returns a text without repetitions, which compression therefore leaves unchanged."""
    return secrets.token_urlsafe(30)


def check_erasure(node, directory, marker, bound_s):
    """Writes to another tenant for longer than `bound_s`, and then searches for `marker`."""
    deadline = time.monotonic() + bound_s + MARGIN_S
    while time.monotonic() < deadline:
        node.write_values("other", {"key": "value"})
        time.sleep(1)
    paths = find_files_with_marker(directory, marker)
    check_promise(not paths, f"{MARGIN_S} s after the bound of {bound_s} s, the data is in {paths}")


@mark_known_issue("S6")
def test_late_layer_upload_is_deleted():
    """A delayed upload is hedged, and creates its layer again after that was deleted."""
    store, node = start_store("--shards=1", f"--retention={RETENTION_S}s")
    fault = {"method": "PUT", "prefix": "index/", "action": "delay", "delay_ms": 60_000}
    store.set_bucket_faults([fault])
    marker = create_marker()
    node.write_values("acme", {"key": marker})
    assert wait_until(lambda: store.get_bucket_counter("index", "put_count"), 30), "no flush"
    time.sleep(0.3)
    store.set_bucket_faults([])
    node.delete_tenant("acme")
    check_erasure(node, store.objects_directory, marker, BUCKET_BOUND_S)
