"""The console's list of a key's versions."""

import asyncio
import json
import re
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import pytest
from playwright.sync_api import expect

import logkv
from cluster import wait_until
from console import sign_in, submit_field

VERSION_COUNT = 6000
# Counts the transactions that the console takes from replays.
COUNTING_SCRIPT = """
const parseJson = JSON.parse;
window.transactionCount = 0;
JSON.parse = (...parameters) => {
  const value = parseJson(...parameters);
  if (value?.changes) window.transactionCount++;
  return value;
};
"""


async def write_versions(cluster):
    async with cluster.create_client("acme", logkv.AsyncClient) as client:
        for _ in range(VERSION_COUNT // 500):
            commits = await asyncio.gather(*(client.put("key", "old") for _ in range(500)))
        return [commit.txid for commit in commits]


@pytest.mark.parametrize("is_deleted", [False, True])
def test_first_page_reads_part_of_the_history_before_a_txid_gap(page, own_cluster, is_deleted):
    # Playwright's event loop runs in this thread.
    with ThreadPoolExecutor(1) as executor:
        txids = executor.submit(asyncio.run, write_versions(own_cluster)).result()
    with own_cluster.create_client("acme") as client:
        if is_deleted:
            txids.append(client.delete("key").txid)
        own_cluster.send_request("POST", "/v1/handoff")
        txids.append(client.put("key", "new").txid)
    assert txids[-1] > 2**32
    page.add_init_script(COUNTING_SCRIPT)
    sign_in(page, own_cluster, "data?tenant=acme&key=key")
    expected_texts = [f"txid {txid}" for txid in sorted(txids, reverse=True)[:20]]
    expect(page.locator("#version-list header a")).to_have_text(expected_texts)
    assert 20 <= page.evaluate("transactionCount") < 30


def test_history_that_expires_after_its_newest_version_ends_there(page, cluster, client):
    txids = [client.put("key", value).txid for value in ("oldest", "old", "current")]
    error_line = json.dumps({"error": {"code": "history_expired", "message": "expired"}})

    def expire_history(route):
        response = route.fetch()
        lines = [response.text().strip().splitlines()[0], error_line, ""]
        return route.fulfill(response=response, body="\n".join(lines))

    page.route(re.compile(r"/history\?key=.*reverse"), expire_history)
    sign_in(page, cluster, f"data?tenant={client.tenant}&key=key")
    expect(page.locator(".value")).to_have_text(["current", "old"])
    links = page.locator("#version-list header a")
    expect(links).to_have_text([f"txid {txids[2]}", f"txid {txids[1]}"])
    expect(page.locator("#more-versions")).to_be_hidden()


def test_search_ends_at_a_version_below_the_floor(page, own_cluster):
    with own_cluster.create_client("acme") as client:
        txids = [client.put("key", "old").txid]
        floor_txid = client.put("other", "").txid
        client.set_tenant_retention(timedelta(seconds=1), destroy_history=True)
        own_cluster.wait_for_floor("acme", floor_txid)
        client.set_tenant_retention(None)
        own_cluster.send_request("POST", "/v1/handoff")
        txids.insert(0, client.put("key", "new").txid)
    sign_in(page, own_cluster, "data?tenant=acme&key=key")
    expect(page.locator("#version-list header a")).to_have_text([f"txid {txid}" for txid in txids])


def test_no_request_names_a_txid_between_two_epochs(page, own_cluster):
    def list_standbys():
        return json.loads(own_cluster.send_request("GET", "/v1/status"))["standby_addresses"]

    with own_cluster.create_client("acme") as client:
        txids = []
        for _ in range(3):
            txids += [client.put("key", str(count)).txid for count in range(9)]
            txids.append(client.delete("key").txid)
            wait_until(list_standbys, "a standby is connected")
            own_cluster.run_command("acme", "handoff")
        txids.append(client.put("other", "").txid)
    urls = []
    page.on("request", lambda request: urls.append(request.url))
    sign_in(page, own_cluster, "data?tenant=acme&key=key")
    links = page.locator("#version-list header a")
    page.get_by_role("button", name="Older versions").click()
    expect(links).to_have_text([f"txid {txid}" for txid in txids[29::-1]])
    submit_field(page, "#as-of", str(txids[10] - 1))
    expect(links).to_have_count(10)
    page.get_by_role("slider").fill("0")
    expect(links).to_have_count(1)
    expect(page.locator("#data-error")).to_be_hidden()
    points = re.findall(r"[?&](?:as_of|after|through)=(\d+)", " ".join(urls))
    assert set(map(int, points)) <= {*txids, *(txid - 1 for txid in txids)}
