"""Attempts that arrive after their caller has moved on."""

import http.client
import signal
import time

from fake_clock import FakeClock
from outcomes import check_promise, mark_known_issue
from proxies import HoldingLink
from store import ADMIN_TOKEN, StandInStore, create_request_id, start_store, wait_until

AUTHORIZATION = {"Authorization": f"Bearer {ADMIN_TOKEN}"}


def read_store_time_s(node):
    connection = http.client.HTTPConnection(node.address)
    connection.request("GET", "/v1/status", headers=AUTHORIZATION)
    return int(connection.getresponse().headers["logkv-time-us"]) / 1e6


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


@mark_known_issue("WA13")
def test_delayed_change_without_settings_version_does_not_replace_later_change():
    """The first caller's clock leads by 4 s, which a delay of 4.5 s before the node hides."""
    _, node = start_store("--shards=1", profile="instant")
    path, link = "/v1/tenants/acme/limits", HoldingLink(node.port, b"limits")
    connection = http.client.HTTPConnection("127.0.0.1", link.port)
    headers = AUTHORIZATION | {"Idempotency-Key": str(create_request_id(offset_s=4))}
    connection.request("PUT", path, '{"writes_per_s": 1}', headers)
    time.sleep(1.5)
    node.request_json("PUT", path, {"writes_per_s": 2})
    time.sleep(3)
    link.is_released.set()
    status = connection.getresponse().status
    assert status not in (400, 415), f"the delayed call returned {status}"
    limit = node.request_json("GET", path)["writes_per_s"]
    check_promise(limit == 2, f"the delayed call returned {status} and set writes_per_s to {limit}")


@mark_known_issue("WA63")
def test_id_from_store_time_replaces_no_change_after_backward_step_and_restart():
    """The bucket's and the sequencer's clock step back while the idle sequencer restarts."""
    step_s, clock = 20, FakeClock()
    # The stand-in dates no object before the kernel's time.
    clock.set_offset(step_s)
    store = StandInStore(profile="instant", bucket_variables=clock.variables)
    sequencer = store.add_sequencer(**clock.variables)
    (node,) = store.add_nodes(1)
    # A commit within the last step_s would keep the successor's clock ahead.
    time.sleep(2 * step_s)
    store_time_s = read_store_time_s(node)
    headers = {"Idempotency-Key": str(create_request_id(store_time_s - time.time()))}
    sequencer.child.kill()
    sequencer.child.wait()
    clock.set_offset(0)
    time.sleep(1.5)
    sequencer.start_process()
    path = "/v1/tenants/acme/limits"
    node.request_json("PUT", path, {"writes_per_s": 2})
    time.sleep(max(0, store_time_s + 1 - time.time()))
    status, _ = node.open_connection().send_request("PUT", path, {"writes_per_s": 1}, headers)
    assert status in (200, 204, 412), f"the delayed call returned {status}"
    limit = node.request_json("GET", path)["writes_per_s"]
    check_promise(limit == 2, "the delayed call has replaced the later change")


@mark_known_issue("WA63")
def test_id_from_store_time_replaces_no_change_after_takeover_by_standby_that_missed_an_epoch():
    """The standby continues its first holder's clock, which lags the second's by 2.8 s."""
    store, clock = StandInStore(profile="instant"), FakeClock()
    clock.set_offset(-1.4)
    holder = store.add_sequencer(**clock.variables)
    (node,) = store.add_nodes(1)
    standby = store.add_standby(**clock.variables)
    time.sleep(4)
    standby.child.send_signal(signal.SIGSTOP)
    holder.child.kill()
    clock.set_offset(1.4)
    holder = store.add_sequencer(**clock.variables)
    node.write_values("acme", {"key": "value"})
    time.sleep(15)
    headers = {"Idempotency-Key": str(create_request_id(read_store_time_s(node) - time.time()))}
    holder.child.kill()
    clock.set_offset(-1.4)
    standby.child.send_signal(signal.SIGCONT)
    path = "/v1/tenants/acme/limits"
    node.request_json("PUT", path, {"writes_per_s": 2})
    time.sleep(4)
    status, _ = node.open_connection().send_request("PUT", path, {"writes_per_s": 1}, headers)
    assert status in (200, 204, 412), f"the delayed call returned {status}"
    limit = node.request_json("GET", path)["writes_per_s"]
    check_promise(limit == 2, "the delayed call has replaced the later change")
