"""The usage that is billed, and the limits that the commands set or meet."""

import http.client
import time

from outcomes import check_promise, mark_known_issue
from proxies import TcpProxy
from store import ADMIN_TOKEN, run_cli, start_store, wait_until


def get_usage_count(node, tenant, name):
    rows = node.request_json("GET", f"/v1/tenants/{tenant}/usage")["tenants"]
    return sum(row[name] for row in rows)


class LinkWithoutResponses(TcpProxy):
    def forward_bytes(self, data, destination, is_request):
        if is_request:
            destination.sendall(data)


class LinkWithoutLimitNames(TcpProxy):
    """Renumbers the field `limit_names`, which a node then ignores as releases 0.1 and 0.2 do."""

    def forward_bytes(self, data, destination, is_request):
        destination.sendall(data.replace(b"\x22\x0dstorage_bytes", b"\x7a\x0dstorage_bytes"))


@mark_known_issue("WA6")
def test_read_whose_first_answer_is_lost_is_billed_once():
    _, node = start_store("--shards=1", profile="instant")
    node.write_values("acme", {"key": "value"})
    connection = http.client.HTTPConnection("127.0.0.1", LinkWithoutResponses(node.port).port)
    headers = {"Authorization": f"Bearer {ADMIN_TOKEN}"}
    connection.request("GET", "/v1/tenants/acme/keys/key", headers=headers)
    time.sleep(2)
    connection.close()
    assert node.open_connection().get_key("acme", "key")[0] == 200
    assert wait_until(lambda: get_usage_count(node, "acme", "read_count"), 30), "no read is billed"
    is_billed_twice = wait_until(lambda: get_usage_count(node, "acme", "read_count") > 1, 15)
    check_promise(not is_billed_twice, "the client has received 1 answer, and is billed 2")


@mark_known_issue("WA7")
def test_usage_is_recorded_after_loss_of_segment_with_usage_record():
    """A checkpoint and the index have passed the segment, so only the usage needs it."""
    store, node = start_store("--shards=1", profile="instant")
    node.write_values("first-tenant", {"key": "first-value"})
    assert wait_until(lambda: get_usage_count(node, "first-tenant", "write_count"), 30)
    paths = [
        path
        for path in store.objects_directory.glob("log/*/*")
        if b"first-tenant" in path.read_bytes() and b"first-value" not in path.read_bytes()
    ]
    assert paths, "no segment has a usage record"
    node.wait_for_empty_tail()
    # A checkpoint is written every 2 to 3 s while the log advances.
    for _ in range(15):
        node.write_values("other", {"key": "value"})
        time.sleep(1)
    for process in *store.sequencers, store.bucket:
        process.stop_process()
    paths[0].unlink()
    for process in store.bucket, *store.sequencers:
        process.start_process()
    node.write_values("acme", {"key": "value"})
    connection = node.open_connection()
    is_recorded = wait_until(
        lambda: b"acme" in connection.send_request("GET", "/v1/usage")[1], 60, 1
    )
    check_promise(is_recorded, f"no usage is recorded: {node.get_status()['problems']}")


@mark_known_issue("BP5")
def test_storage_limit_keeps_other_limits_on_node_of_release_0_2():
    (_, node), path = start_store("--shards=1", profile="instant"), "/v1/tenants/acme/limits"
    node.request_json("PUT", path, {"writes_per_s": 500})
    link = LinkWithoutLimitNames(node.port)
    command = run_cli(link.url, "tenant", "limits", "acme", "--storage-bytes=1GiB")
    limit = node.request_json("GET", path).get("writes_per_s")
    check_promise(limit == 500, f"the exit code is {command.returncode}, and writes_per_s {limit}")


@mark_known_issue("BP5")
def test_restore_undoes_writes_that_exceeded_the_quota():
    """The restore's puts are refused, although they would shrink the tenant."""
    _, node = start_store("--shards=1", profile="instant")
    txid = node.load_tenant("acme", key_count=10, value_size_bytes=10)
    node.load_tenant("acme", key_count=10, value_size_bytes=100_000)
    node.request_json("PUT", "/v1/tenants/acme/limits", {"storage_bytes": 10_000})
    is_refused = wait_until(lambda: node.open_connection().put_key("acme", "key")[0] == 507, 70)
    assert is_refused, "the quota is not enforced"
    restore = run_cli(node.url, "restore", "--prefix=key", f"--as-of={txid}")
    assert restore.returncode in (0, 10), restore.stderr
    check_promise(restore.returncode == 0, restore.stderr)


def start_store_with_archive(write_count):
    """Returns a store whose writes of 50,000 bytes are archived and expired, and its archive."""
    store, node = start_store("--shards=1", "--retention=20s", profile="instant")
    node.request_json("PUT", "/v1/tenants/acme/limits", {"storage_bytes": 100_000})
    for _ in range(write_count):
        node.load_tenant("acme", key_count=1, value_size_bytes=50_000)
    time.sleep(70)
    return store, node, lambda: max(store.objects_directory.glob("snapshots/usage/*"))


@mark_known_issue("HG23")
def test_running_sequencer_rewrites_corrupt_archive():
    store, node, find_archive = start_store_with_archive(write_count=1)
    store.bucket.stop_process()
    content = bytearray(find_archive().read_bytes())
    content[content.index(b"LKUS") + 12] ^= 1
    find_archive().write_bytes(content)
    store.bucket.start_process()
    time.sleep(50)
    store.sequencers[0].stop_process()
    store.sequencers[0].start_process()
    node.write_values("other", {"key": "value"})
    time.sleep(8)
    status, body = node.open_connection().send_request("GET", "/v1/usage")
    check_promise(status == 200, f"after a restart, the usage is {status} {body}")
