"""The usage that is billed."""

import http.client
import time

from outcomes import check_promise, mark_known_issue
from proxies import TcpProxy
from store import (
    ADMIN_TOKEN,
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
