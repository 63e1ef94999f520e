"""Attempts that arrive after their caller has moved on."""

import http.client
import json
import signal
import time

from outcomes import check_promise, mark_known_issue
from proxies import TcpProxy
from store import ADMIN_TOKEN, create_request_id, start_store, wait_until

AUTHORIZATION = {"Authorization": f"Bearer {ADMIN_TOKEN}"}


class DelayedLink(TcpProxy):
    """Delays each request, and the end of its connection, by 2 s."""

    def read_chunks(self, source, is_request):
        for data in super().read_chunks(source, is_request):
            time.sleep(2 if is_request else 0)
            yield data
        time.sleep(2)


@mark_known_issue("L1")
def test_change_without_id_that_a_link_delays_replaces_no_later_one():
    """Nothing in the request shows when it was sent."""
    _, node = start_store("--shards=1", profile="instant")
    path = "/v1/tenants/acme/limits"
    connection = http.client.HTTPConnection("127.0.0.1", DelayedLink(node.port).port)
    body = json.dumps({"writes_per_s": 1}).encode()
    connection.request("PUT", path, body, AUTHORIZATION | {"Host": node.address})
    time.sleep(1.5)
    connection.close()
    node.request_json("PUT", path, {"writes_per_s": 2})
    is_replaced = wait_until(lambda: node.request_json("GET", path)["writes_per_s"] == 1, 10)
    check_promise(not is_replaced, "the abandoned change has replaced the later one")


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
