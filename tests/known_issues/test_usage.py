"""The usage that is billed."""

import contextlib
import http.client
import time

from outcomes import check_promise, mark_known_issue
from proxies import TcpProxy
from store import (
    ADMIN_TOKEN,
    FIXTURE_DIRECTORY,
    create_request_id,
    run_cli,
    start_store,
    wait_until,
)


def get_usage_count(node, tenant, name):
    rows = node.request_json("GET", f"/v1/tenants/{tenant}/usage")["tenants"]
    return sum(row[name] for row in rows)


class LinkWithoutResponses(TcpProxy):
    def forward_bytes(self, data, destination, is_request):
        if is_request:
            destination.sendall(data)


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


def put_with_store_time(node, tenant, value):
    """The commit clock of a fixture leads this host's clock."""
    headers = {"Idempotency-Key": str(create_request_id(node.get_clock_offset_s()))}
    return node.open_connection().put_key(tenant, "key", value, headers)[0] == 200


@mark_known_issue("WA7")
def test_usage_is_recorded_after_loss_of_segment_in_format_4():
    """A checkpoint and the index have passed the segment, so only the usage needs it."""
    objects = FIXTURE_DIRECTORY / "format-4/bucket"
    store, node = start_store(profile="instant", initial_objects=objects)

    def write_value(tenant, value):
        assert wait_until(lambda: put_with_store_time(node, tenant, value), 40), "no put succeeds"

    def find_record(tenant):
        """Returns a segment that names `tenant` and has none of its writes."""
        for path in store.objects_directory.glob("log/*/*"):
            with contextlib.suppress(FileNotFoundError):
                content = path.read_bytes()
                if tenant.encode() in content and b"counted-value" not in content:
                    return path
        return None

    # The fixture's retention would archive the record.
    put_retention = run_cli(node.url, "retention", "30d")
    assert put_retention.returncode == 0, put_retention.stderr
    write_value("first-tenant", b"counted-value")
    assert wait_until(lambda: find_record("first-tenant"), 30), "no segment has a usage record"
    # A checkpoint is written every 2 to 3 s while the log advances.
    for _ in range(15):
        write_value("other", b"value")
        time.sleep(1)
    node.wait_for_empty_tail()
    for process in *store.sequencers, store.bucket:
        process.stop_process()
    find_record("first-tenant").unlink()
    for process in store.bucket, *store.sequencers:
        process.start_process()
    write_value("second-tenant", b"counted-value")
    is_recorded = wait_until(lambda: find_record("second-tenant"), 60, 1)
    check_promise(is_recorded, f"no usage is recorded: {node.get_status()['problems']}")
