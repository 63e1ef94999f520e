"""The data page's cost to a tenant, its stopped views, and the retention floor."""

import json
import re
import urllib.request

from playwright.sync_api import expect

from cluster import TIMEOUT_S, wait_until
from console import download_file, get_key_links, sign_in, submit_field


def open_latest_view(page, cluster, tenant, token=None):
    sign_in(page, cluster, f"data?tenant={tenant}", token)
    expect(page.locator("#snapshot-label")).to_contain_text("Latest")


def open_stopped_view(page, cluster, client):
    """Stops the view by loading more keys, and then adds the key `new`."""
    client.transact({f"{index:03}": "old" for index in range(110)})
    open_latest_view(page, cluster, client.tenant)
    page.locator("#more-keys").click()
    expect(page.locator("#snapshot-label")).to_contain_text("Snapshot")
    client.put("new", "value")
    expect(page.locator("#snapshot-label")).to_contain_text("Show loads newer changes")


def test_tab_of_an_operator_costs_the_tenant_no_read_and_no_watch(page, cluster, client, tenant):
    client.set_tenant_limits(watch_count=1)
    client.put("key", "value")
    open_latest_view(page, cluster, tenant)
    client.put("key", "later")
    expect(page.locator("#live-state")).to_have_text("1 received")
    # The header has no effect with a tenant's token.
    token = cluster.create_token(tenant, "read")
    headers = {"Authorization": f"Bearer {token}", "logkv-console": "1"}
    for resource in "watch", "keys/key":
        url = f"{cluster.urls[0]}/v1/tenants/{tenant}/{resource}"
        urllib.request.urlopen(urllib.request.Request(url, None, headers), None, TIMEOUT_S).close()

    def find_row_with_reads():
        return next((row for row in client.get_usage("-2h").tenants if row.read_count), None)

    row = wait_until(find_row_with_reads, "the read is recorded")
    assert (row.read_count, row.read_bytes, row.watch_event_count) == (1, 8, 0)


def test_live_change_in_a_stopped_view_opens_its_version(page, cluster, client):
    open_stopped_view(page, cluster, client)
    page.locator("#change-rows a").click()
    expect(page.locator("#version-list .value")).to_have_text("value")


def test_update_before_hashchange_does_not_give_a_link_the_txid_of_a_stopped_view(
    page, cluster, client
):
    open_stopped_view(page, cluster, client)
    # This event updates the label and the URL at once, as the label's timer does.
    click_and_update = "link => (link.click(), dispatchEvent(new Event('watchslotchange')))"
    page.locator("#change-rows a").evaluate(click_and_update)
    expect(page.locator("#version-list .value")).to_have_text("value")


def test_back_returns_to_the_txid_of_a_stopped_view(page, cluster, client):
    open_stopped_view(page, cluster, client)
    label = page.locator("#snapshot-label")
    txid_text = label.inner_text().split(" · ")[1]
    page.get_by_role("link", name="Cluster").click()
    expect(page.locator("#cluster-page")).to_be_visible()
    page.go_back()
    expect(page.locator("#data-page")).to_be_visible()
    expect(label).to_have_text(f"Snapshot · {txid_text}")


def test_slider_and_export_follow_the_retention_floor(page, cluster, client, tenant):
    client.put("key", "expired")
    txid = client.put("key", "last").txid
    open_latest_view(page, cluster, tenant)
    expect(page.get_by_role("slider")).to_be_enabled()
    download_file(page, "Export history")
    notice = page.get_by_text("the earlier history has expired")
    expect(notice).to_be_hidden()
    cluster.run_command(tenant, "tenant", "retention", tenant, "1s", "--destroy-history")
    cluster.wait_for_floor(tenant, txid)
    expect(page.locator("#timeline-start")).to_have_text("No history")
    download_file(page, "Export history")
    expect(notice).to_be_visible()


def test_links_of_a_stopped_view_keep_its_snapshot(page, cluster, client):
    client.transact({"00/key": "old"} | {f"{index:03}": "old" for index in range(110)})
    open_latest_view(page, cluster, client.tenant)
    page.locator("#more-keys").click()
    expect(get_key_links(page)).to_have_count(111)
    label = page.locator("#snapshot-label")
    txid = label.inner_text().split(" · ")[1].removeprefix("txid ")
    client.transact({"00/key": "new", "109": "new"})
    expect(get_key_links(page).last).to_have_attribute("href", re.compile(f"asOf={txid}"))
    get_key_links(page).last.click()
    expect(page.locator("#version-list .value")).to_have_text("old")
    expect(get_key_links(page)).to_have_count(111)
    get_key_links(page).first.click()
    expect(page.locator("#key-rows tbody td:nth-child(2)")).to_have_text(["old"])
    expect(label).to_have_text(f"Snapshot · txid {txid}")


def test_links_follow_the_latest_state_again_after_a_stop(page, cluster, client):
    client.put("key", "value")
    open_latest_view(page, cluster, client.tenant)
    page.get_by_label("Follow").uncheck()
    expect(get_key_links(page)).to_have_attribute("href", re.compile("asOf="))
    page.get_by_label("Follow").check()
    expect(get_key_links(page)).not_to_have_attribute("href", re.compile("asOf="))


def test_more_keys_keeps_the_keyboard_focus(page, cluster, client):
    client.transact({f"{index:03}": "" for index in range(210)})
    open_latest_view(page, cluster, client.tenant)
    page.locator("#more-keys").press("Enter")
    expect(get_key_links(page)).to_have_count(200)
    expect(page.locator("#more-keys")).to_be_enabled()
    expect(page.locator("#more-keys")).to_be_focused()
    page.keyboard.press("Enter")
    expect(get_key_links(page).nth(209)).to_be_focused()


def test_watch_over_the_limit_of_its_tenant_names_that(page, cluster, client, tenant):
    client.set_tenant_limits(watch_count=1)
    token = cluster.create_token(tenant, "read")
    url, headers = (
        f"{cluster.urls[0]}/v1/tenants/{tenant}/watch",
        {"Authorization": f"Bearer {token}"},
    )
    with urllib.request.urlopen(urllib.request.Request(url, None, headers), None, TIMEOUT_S):
        sign_in(page, cluster, f"data?tenant={tenant}", token)
        expect(page.locator("#live-state")).to_contain_text(re.compile("throttled.*watch"))
    expect(page.locator("#live-state")).to_have_text("0 received")


def test_throttled_export_continues_after_its_last_transaction(page, cluster, client):
    for index in range(3):
        client.put("key", str(index))
    open_latest_view(page, cluster, client.tenant)
    expected = download_file(page, "Export history")
    refusal = json.dumps({"error": {"code": "throttled", "message": "over the limit"}})

    def cut_after_first_transaction(route):
        lines = route.fetch().text().splitlines()
        route.fulfill(body="\n".join([lines[0], refusal, ""] if len(lines) > 2 else [*lines, ""]))

    page.route(re.compile(r"/history\?after=\d+&through=\d+$"), cut_after_first_transaction)
    with page.expect_request(re.compile(r"/history\?after=[1-9]\d*&through=")):
        assert download_file(page, "Export history") == expected


def test_word_as_a_time_names_only_the_accepted_forms(page, cluster, client):
    open_latest_view(page, cluster, client.tenant)
    submit_field(page, "#as-of", "yesterday")
    expect(page.locator("#data-error")).to_contain_text(re.compile(r"nor relative \(-24h\)$"))
