"""The data page's cost to a tenant, its stopped views, and the retention floor."""

import urllib.request

from playwright.sync_api import expect

from cluster import TIMEOUT_S, wait_until
from console import download_file, sign_in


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
