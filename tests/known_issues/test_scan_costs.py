"""What scans read from the disk of a node whose state does not fit in its memory."""

import random
import subprocess
import uuid

from outcomes import check_promise, mark_known_issue
from store import StandInStore, wait_until

KEYS_PER_TRANSACTION = 500


def start_store_with_small_memory():
    file_system = subprocess.check_output(["stat", "--file-system", "--format=%T", "."], text=True)
    assert file_system != "tmpfs\n", "TMPDIR is on tmpfs, where a node counts no disk reads"
    store = StandInStore(profile="instant")
    store.add_sequencer("--shards=1")
    return store, store.add_node(memory_size="8MiB")


def split_keys(keys):
    starts = range(0, len(keys), KEYS_PER_TRANSACTION)
    return [keys[start : start + KEYS_PER_TRANSACTION] for start in starts]


def wait_for_flush(node, txid):
    is_flushed = wait_until(lambda: node.get_status()["shards"][0]["watermark_txid"] >= txid, 60)
    assert is_flushed, f"the watermark has not reached txid {txid}"


def get_disk_read_size(node):
    """Returns the bytes that the node's requests have read from its disk."""
    return int(node.sum_metric('logkv_cache_disk_read_bytes_total{cause="request"'))


def measure_listing(node, tenant, expected_keys):
    """Returns the bytes that a `keys_only` scan of `tenant` reads from the disk."""
    path, initial_size_bytes = f"/v1/tenants/{tenant}/keys?limit=1000", get_disk_read_size(node)
    pages = [node.request_json("GET", f"{path}&keys_only=true")]
    while cursor := pages[-1].get("next_cursor"):
        pages.append(node.request_json("GET", f"{path}&cursor={cursor}"))
    keys = [item["key"] for page in pages for item in page["items"]]
    assert keys == sorted(expected_keys), f"the {len(keys)} listed keys differ from expected_keys"
    return get_disk_read_size(node) - initial_size_bytes


@mark_known_issue("KO1")
def test_keys_only_scan_does_not_read_values():
    store, node = start_store_with_small_memory()
    generator, value_size_bytes = random.Random(1), 1000
    keys = [f"{index:06}" for index in range(40_000)]
    for batch in split_keys(keys):
        values = {key: generator.randbytes(value_size_bytes // 2).hex() for key in batch}
        txid = node.write_values("acme", values)
    wait_for_flush(node, txid)
    has_state_run = wait_until(lambda: any(store.objects_directory.rglob("*state.object")), 90)
    assert has_state_run, "the shard has no state run"
    # A later manifest names the state run.
    wait_for_flush(node, node.write_values("other", {"key": "value"}))
    read_bytes, value_bytes = measure_listing(node, "acme", keys), len(keys) * value_size_bytes
    check_promise(
        read_bytes < value_bytes / 10,
        f"a keys_only scan read {read_bytes} bytes, and its keys' values have {value_bytes}",
    )


@mark_known_issue("Z2")
def test_deleted_random_keys_do_not_multiply_reads_of_listing():
    _, node = start_store_with_small_memory()
    generator = random.Random(1)
    keys = [str(uuid.UUID(bytes=generator.randbytes(16))) for _ in range(302_000)]
    live_keys, deleted_keys = keys[:2000], keys[2000:]
    for tenant, tenant_keys in ("control", live_keys), ("acme", keys):
        for batch in split_keys(tenant_keys):
            txid = node.write_values(tenant, dict.fromkeys(batch, "value"))
    wait_for_flush(node, txid)
    for batch in split_keys(deleted_keys):
        body = {"mutations": [{"op": "delete", "key": key} for key in batch]}
        txid = node.request_json("POST", "/v1/tenants/acme/transactions", body)["txid"]
    wait_for_flush(node, txid)
    # The control may be in memory, so the size of the listed keys is its lower bound.
    control_bytes = max(measure_listing(node, "control", live_keys), sum(map(len, live_keys)))
    read_bytes = measure_listing(node, "acme", live_keys)
    check_promise(
        read_bytes <= 3 * control_bytes,
        f"a listing read {read_bytes} bytes, against {control_bytes} without deleted keys",
    )
