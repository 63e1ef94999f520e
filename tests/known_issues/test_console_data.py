"""The console's data page, in headless Chromium."""

import re
import shutil
import time

from playwright.sync_api import expect, sync_playwright

from outcomes import check_promise, mark_known_issue
from store import ADMIN_TOKEN, start_store, wait_until


def open_data_page(node):
    """Returns a page that shows the latest keys of `acme` to the admin token."""
    expect.set_options(timeout=30_000)
    chromium = sync_playwright().start().chromium
    page = chromium.launch(executable_path=shutil.which("chromium")).new_page()
    page.goto(f"{node.url}/#data?tenant=acme")
    page.get_by_label("Token").fill(ADMIN_TOKEN)
    page.get_by_role("button", name="Sign in").click()
    expect(page.locator("#snapshot-label")).to_contain_text("Latest")
    return page


def start_stopped_view():
    """Returns a node, and a page that has stopped at a snapshot by loading more keys."""
    _, node = start_store("--shards=1", profile="instant")
    node.load_tenant("acme", key_count=110, value_size_bytes=10)
    page = open_data_page(node)
    page.locator("#more-keys").click()
    expect(page.locator("#snapshot-label")).to_contain_text("Snapshot")
    node.write_values("acme", {"new": "value"})
    return node, page


def start_view_with_expired_start():
    """Returns a page whose oldest transaction has left the retention since it was opened."""
    _, node = start_store("--shards=1", "--retention=10s", profile="instant")
    txid = node.write_values("acme", {"key": "old"})
    page = open_data_page(node)
    expect(page.get_by_role("slider")).to_be_enabled()
    initial_start = page.locator("#timeline-start").inner_text()

    def has_expired():
        node.write_values("acme", {"key": "new"})
        return node.get_status()["retention_floor_txid"] > txid

    assert wait_until(has_expired, 90, 1), "the floor has not moved"
    return page, initial_start


@mark_known_issue("CO2")
def test_idle_tab_of_operator_is_not_billed_to_tenant():
    _, node = start_store("--shards=1", profile="instant")
    node.write_values("acme", {"key": "value"})
    open_data_page(node)
    time.sleep(30)
    [row] = node.request_json("GET", "/v1/tenants/acme/usage")["tenants"]
    check_promise(row["read_count"] < 10, f"the tenant is billed {row['read_count']} reads")


@mark_known_issue("CO2")
def test_tab_of_operator_takes_no_watch_of_tenant():
    _, node = start_store("--shards=1", profile="instant")
    node.request_json("PUT", "/v1/tenants/acme/limits", {"watch_count": 1})
    connection = node.open_connection(node.create_token("acme"))
    open_data_page(node)
    connection.connection.request("GET", "/v1/tenants/acme/watch", headers=connection.headers)
    status = connection.connection.getresponse().status
    assert status in (200, 429), f"the watch got {status}"
    check_promise(status == 200, "the tenant's only watch got 429")


@mark_known_issue("CO2")
def test_live_change_in_stopped_view_opens_its_version():
    _, page = start_stopped_view()
    page.locator("#change-rows a").click()
    outcome = page.locator("#version-list .value, #versions-message:has-text('no version')")
    expect(outcome).to_be_visible()
    check_promise(outcome.inner_text() == "value", outcome.inner_text())


@mark_known_issue("CO2")
def test_back_returns_to_txid_of_stopped_view():
    _, page = start_stopped_view()
    label = page.locator("#snapshot-label")
    expect(label).to_contain_text("Show loads newer changes")
    txid_text = label.inner_text().split(" · ")[1]
    page.get_by_role("link", name="Cluster").click()
    expect(page.locator("#cluster-page")).to_be_visible()
    page.go_back()
    expect(page.locator("#data-page")).to_be_visible()
    expect(label).to_contain_text("txid")
    check_promise(txid_text in label.inner_text(), f"{txid_text} became {label.inner_text()}")


@mark_known_issue("CO2")
def test_slider_follows_retention_floor():
    page, initial_start = start_view_with_expired_start()
    start = page.locator("#timeline-start")
    has_moved = wait_until(lambda: start.inner_text() != initial_start, 15)
    check_promise(has_moved, f"the slider still starts at {initial_start}")


@mark_known_issue("CO2")
def test_export_that_starts_at_retention_floor_says_so():
    page, _ = start_view_with_expired_start()
    with page.expect_download():
        page.get_by_role("button", name="Export history").click()
    has_notice = wait_until(page.get_by_text(re.compile("export.*(expired|floor)", re.I)).count, 5)
    check_promise(has_notice, "the page does not say that the export lacks the expired history")
