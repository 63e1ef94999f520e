"""Deleted data that outlives the bounds of docs/tenants.md#when-the-bytes-are-gone."""

import re
import secrets
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from outcomes import check_promise, mark_known_issue
from proxies import HttpProxy
from store import StandInStore, find_files_with_marker, start_store, wait_until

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


@mark_known_issue("S7")
def test_deleted_tenant_leaves_block_cache():
    """A cache miss in a closed window stores blocks, which the window's expiry does not remove."""
    store, node = start_store("--shards=1", "--retention=5m", profile="instant")
    marker = create_marker()
    txid = node.write_values("acme", {"key": marker})
    node.write_values("acme", {"key": "replaced"})
    store.wait_for_closed_window()
    node.restart_with_empty_cache()
    response = node.open_connection().get_key("acme", "key", f"?as_of={txid}")
    assert response == (200, marker.encode()), response
    node.set_retention(RETENTION_S)
    node.delete_tenant("acme")
    check_erasure(node, node.cache_directory, marker, CACHE_BOUND_S)


@mark_known_issue("S8")
def test_name_of_deleted_key_with_ttl_leaves_bucket():
    """A delete does not remove the version's timer entries, which contain the key."""
    store, node = start_store("--shards=1", f"--retention={RETENTION_S}s", profile="instant")
    marker = create_marker()
    path = f"/v1/tenants/acme/keys/consent/{marker}@example.com"
    node.request_json("PUT", f"{path}?ttl_ms={365 * 86_400_000}", b"1")
    node.request_json("DELETE", path)
    # A key's name stays for one more image than its value.
    check_erasure(node, store.objects_directory, marker, BUCKET_BOUND_S + 20)


class DeletionRateLimit(HttpProxy):
    """Counts each key of DeleteObjects toward a prefix's rate limit, and refuses with SlowDown."""

    KEYS_PER_S = 1000
    ERROR_BODY = b"<Error><Code>SlowDown</Code><Message>SlowDown</Message></Error>"

    def __init__(self, target_port):
        self.token_buckets, self.counts = {}, Counter()
        super().__init__(target_port)

    def take_tokens(self, names):
        prefix, now = tuple(names[0].split(b"/")[:2]), time.monotonic()
        balance, update_time = self.token_buckets.get(prefix, (self.KEYS_PER_S, now))
        balance = min(self.KEYS_PER_S, balance + (now - update_time) * self.KEYS_PER_S)
        is_allowed = balance >= len(names)
        self.token_buckets[prefix] = (balance - len(names) * is_allowed, now)
        self.counts["accepted" if is_allowed else "throttled"] += 1
        return is_allowed

    def filter_request(self, head, body):
        if head.startswith(b"POST") and not self.take_tokens(re.findall(b"<Key>(.*?)<", body)):
            time.sleep(0.02)
            response_head = b"HTTP/1.1 503 Slow Down\r\ncontent-length: %d\r\n\r\n"
            return response_head % len(self.ERROR_BODY) + self.ERROR_BODY
        return None


@mark_known_issue("H11")
def test_expired_segments_are_deleted_under_rate_limit():
    """A pass that needs over 2 s at the limit fails, and the next one sends the same names."""
    store = StandInStore("instant", tmpfs_size="1g")
    proxy = DeletionRateLimit(store.bucket.port)
    store.add_sequencer("--shards=2", "--retention=1s", AWS_ENDPOINT_URL=proxy.url)
    node, log_directory = store.add_node(), store.objects_directory / "log"
    # The first pass of an epoch lists the segments, and later ones compute their names.
    first_segment = log_directory / "0000000001/000000000000.object"
    assert wait_until(lambda: not first_segment.exists(), 60), "the first pass has not run"
    node.set_retention(86_400)

    def write_segments(connection):
        while store.get_bucket_counter("log", "object_count") < 7 * proxy.KEYS_PER_S:
            for _ in range(100):
                connection.request_json("PUT", "/v1/tenants/acme/keys/key", b"value")

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(write_segments, [node.open_connection() for _ in range(4)]))
    segments = {path for path in log_directory.glob("*/*") if path.stat().st_size > len("LKSEAL1")}
    node.delete_tenant("acme")
    node.set_retention(1)

    def count_remaining_segments():
        return len(segments.intersection(log_directory.glob("*/*")))

    check_promise(
        wait_until(lambda: not count_remaining_segments(), BUCKET_BOUND_S, interval_s=1),
        f"{count_remaining_segments()} of {len(segments)} expired segments remain after "
        f"{BUCKET_BOUND_S} s; DeleteObjects requests: {dict(proxy.counts)}",
    )
