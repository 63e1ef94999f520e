"""Attempts that arrive after their caller has moved on."""

import http.client
import signal

from outcomes import check_promise, mark_known_issue
from store import ADMIN_TOKEN, create_request_id, start_store, wait_until

AUTHORIZATION = {"Authorization": f"Bearer {ADMIN_TOKEN}"}


@mark_known_issue("L10")
def test_throttled_write_does_not_commit_after_immediate_repeat_by_proxy():
    """A request whose ID is under 1 s old is taken for a first attempt."""
    _, node, stalled_node = start_store("--shards=1", node_count=2, profile="instant")
    node.request_json("PUT", "/v1/tenants/acme/limits", {"writes_per_s": 0})
    stalled_node.child.send_signal(signal.SIGSTOP)
    headers = {"Via": "proxy", "Idempotency-Key": str(create_request_id())}
    connection = http.client.HTTPConnection(stalled_node.address)
    connection.request("PUT", "/v1/tenants/acme/keys/key", b"value", AUTHORIZATION | headers)
    status, _ = node.open_connection().put_key("acme", "key", headers=headers)
    node.request_json("PUT", "/v1/tenants/acme/limits", {})
    stalled_node.child.send_signal(signal.SIGCONT)
    is_applied = wait_until(lambda: node.open_connection().get_key("acme", "key")[0] == 200, 10)
    check_promise(status != 429 or not is_applied, "the write has committed after a 429")
