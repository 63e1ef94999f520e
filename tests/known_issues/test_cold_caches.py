"""Reads of history that no node has cached."""

import http.client
import json
import random
import secrets
import time
from concurrent.futures import ThreadPoolExecutor

from outcomes import check_promise, mark_known_issue
from proxies import SlowLink
from store import ADMIN_TOKEN, StandInStore, start_store

WINDOW_DURATION_S = 40


def receive_first_transaction(node, deadline):
    """Watches from txid 0, and again after each error. Returns whether a transaction arrived."""
    while time.monotonic() < deadline:
        connection = http.client.HTTPConnection(node.address, timeout=30)
        headers = {"Authorization": f"Bearer {ADMIN_TOKEN}"}
        connection.request("GET", "/v1/tenants/acme/watch?after=0", headers=headers)
        for line in connection.getresponse():
            if line.startswith(b"data:") and "txid" in json.loads(line[5:]):
                return True
            if time.monotonic() > deadline:
                return False
        time.sleep(0.5 + random.random())
    return False


@mark_known_issue("H5")
def test_resuming_watches_catch_up_on_slow_link():
    """Each watch downloads its own page of 4 MiB. All time out together, and start again."""
    watch_count, timeout_s = 60, 60
    store = StandInStore()
    link = SlowLink(store.bucket.port, bytes_per_s=12_500_000)
    store.add_sequencer("--shards=1", "--retention=9m")
    node = store.add_node(AWS_ENDPOINT_URL=link.url)
    transactions = [{f"key/{index % 10}": secrets.token_hex(25_000)} for index in range(100)]
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(lambda values: node.write_values("acme", values), transactions))
    store.wait_for_closed_window()
    node.restart_with_empty_cache()
    time.sleep(2)
    deadline, initial_bytes = time.monotonic() + timeout_s, link.response_bytes
    with ThreadPoolExecutor(watch_count) as executor:
        results = executor.map(
            receive_first_transaction, [node] * watch_count, [deadline] * watch_count
        )
        stalled_count = list(results).count(False)
    downloaded_mb = (link.response_bytes - initial_bytes) // 10**6
    check_promise(
        stalled_count <= watch_count / 2,
        f"{stalled_count} of {watch_count} watches received no transaction in {timeout_s} s; the "
        f"node downloaded {downloaded_mb} MB for 5 MB of history",
    )


@mark_known_issue("H12")
def test_cold_scan_of_past_returns_page():
    """A page seeks past each key's other versions with bucket requests, one key after another."""
    store, node = start_store("--shards=1", "--retention=9m")
    # Windows start at multiples of their duration, so this puts all versions into one.
    if (elapsed_s := time.time() % WINDOW_DURATION_S) > 15:
        time.sleep(WINDOW_DURATION_S + 0.5 - elapsed_s)

    def write_version(_):
        return node.write_values(
            "acme", {f"{index:04}": secrets.token_hex(30) for index in range(600)}
        )

    with ThreadPoolExecutor(16) as executor:
        txids = sorted(executor.map(write_version, range(1000)))
    store.wait_for_closed_window()
    node.restart_with_empty_cache()
    time.sleep(2)
    path = f"/v1/tenants/acme/keys?limit=500&as_of={txids[499]}"
    status, body = node.open_connection().send_request("GET", path)
    assert status in (200, 503), f"the scan returned {status} {body}"
    check_promise(status == 200, f"a scan of an idle store returned {status} {body}")
