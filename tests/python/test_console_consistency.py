"""The console's panels show one snapshot, and its failures, while writes and requests overlap."""

import json
import re
import time
from datetime import timedelta

import pytest
from playwright.sync_api import expect

from cluster import wait_until
from console import export_values, get_key_links, sign_in, submit_field

KEY_PAGE = re.compile(r"/keys\?.*delimiter=")
KEY_HISTORY = re.compile(r"/history\?key=")


class HeldRequests:
    """Delays the requests that match `pattern` until `release_all`."""

    def __init__(self, page, pattern):
        self.page, self.routes, self.is_holding = page, [], True
        page.route(pattern, self.handle_route)

    def handle_route(self, route):
        if self.is_holding:
            self.routes.append(route)
        else:
            route.continue_()

    def wait_for_request(self):
        # Playwright calls the handler only during another of its calls.
        wait_until(lambda: self.page.title() and self.routes, "a request is held")

    def release_all(self):
        self.is_holding = False
        for route in self.routes:
            route.continue_()


def open_page(page, cluster, tenant, query=""):
    sign_in(page, cluster, f"data?tenant={tenant}&{query}")
    expect(page.locator("#live-state")).to_have_text("0 received")


def expire_snapshots(cluster, client):
    """Moves the tenant's floor past every earlier snapshot, with a write outside `a/`."""
    txid = client.put("other", "").txid
    client.set_tenant_retention(timedelta(seconds=1), destroy_history=True)
    cluster.wait_for_floor(client.tenant, txid)
    client.set_tenant_retention(None)


@pytest.mark.parametrize("has_older_versions", [False, True])
def test_key_that_is_selected_after_its_change_has_its_new_value(
    page, cluster, client, has_older_versions
):
    client.put("selected", "old")
    for count in range(22):
        client.put("first", str(count))
    open_page(page, cluster, client.tenant, "key=first")
    expect(page.locator("#version-list li")).to_have_count(20)
    if has_older_versions:
        page.get_by_role("button", name="Older versions").click()
        expect(page.locator("#version-list li")).to_have_count(22)
    key_pages = HeldRequests(page, KEY_PAGE)
    client.put("selected", "new")
    expect(page.locator("#live-state")).to_have_text("1 received")
    get_key_links(page).last.click()
    expect(page.locator("#selected-key")).to_have_text("selected")
    key_pages.release_all()
    expect(page.locator(".value")).to_have_text("new")
    expect(page.locator("#snapshot-label")).to_contain_text("Latest")


def test_key_outside_the_prefix_is_deselected(page, cluster, client):
    client.transact({"a/x": "old", "b/y": ""})
    open_page(page, cluster, client.tenant, "key=a/x")
    expect(page.locator(".value")).to_have_text("old")
    submit_field(page, "#prefix", "b/")
    expect(get_key_links(page)).to_have_text(["y"])
    expect(page.locator("#versions-message")).to_contain_text("Select a key")
    expect(page).not_to_have_url(re.compile("key="))


def test_change_before_the_start_of_the_watch_is_shown(page, cluster, client):
    txid = client.put("key", "old").txid
    watches = HeldRequests(page, re.compile(r"/watch\b"))
    sign_in(page, cluster, f"data?tenant={client.tenant}&key=key&asOf={txid}")
    watches.wait_for_request()
    submit_field(page, "#as-of", "")
    wait_until(lambda: page.locator("#version-list a[href*='key=key']").count(), "it is loaded")
    expect(page.locator("#key-rows a:not([href*='asOf'])")).to_have_count(1)
    client.put("key", "new")
    watches.release_all()
    expect(page.locator(".value")).to_have_text("new")


def test_older_versions_during_a_refresh_continue_the_shown_list(page, cluster, client):
    txids = [client.put("key", str(count)).txid for count in range(25)]
    open_page(page, cluster, client.tenant, "key=key")
    expect(page.locator("#version-list li")).to_have_count(20)
    histories = HeldRequests(page, KEY_HISTORY)
    client.put("key", "newer")
    histories.wait_for_request()
    page.get_by_role("button", name="Older versions").click()
    histories.release_all()
    expect(page.locator("#version-list a")).to_have_text([f"txid {each}" for each in txids[::-1]])
    expect(page.locator("#version-list del")).to_have_text([str(each) for each in range(24)][::-1])
    expect(page.locator("#key-rows td code").last).to_have_text("24")
    expect(page.locator("#snapshot-label")).to_contain_text("newer changes")


def test_more_keys_during_a_refresh_continue_the_shown_list(page, cluster, client):
    keys = [f"{index:03}" for index in range(130)]
    client.transact(dict.fromkeys(keys, ""))
    open_page(page, cluster, client.tenant)
    key_pages = HeldRequests(page, KEY_PAGE)
    client.put("000", "newer")
    key_pages.wait_for_request()
    page.get_by_role("button", name="More keys").click()
    key_pages.release_all()
    expect(page.get_by_role("button", name="More keys")).to_be_hidden()
    expect(page.locator("#more-keys")).to_be_enabled()
    expect(get_key_links(page)).to_have_text(keys)


def test_versions_of_the_previous_snapshot_are_not_shown_under_a_new_one(page, cluster, client):
    txid = client.put("key", "old").txid
    client.put("key", "new")
    open_page(page, cluster, client.tenant, "key=key")
    expect(page.locator(".value")).to_have_text("new")
    histories = HeldRequests(page, KEY_HISTORY)
    submit_field(page, "#as-of", str(txid))
    expect(page.locator("#snapshot-label")).to_have_text(f"Snapshot · txid {txid}")
    assert page.locator(".value").count() == 0
    histories.release_all()
    expect(page.locator(".value")).to_have_text("old")


def test_idle_page_reads_a_key_after_its_snapshot_has_expired(page, cluster, client):
    client.put("a/key", "value")
    open_page(page, cluster, client.tenant, "prefix=a/")
    expire_snapshots(cluster, client)
    get_key_links(page).click()
    expect(page.locator(".value")).to_have_text("value")
    assert export_values(page) == {"a/key": "value"}


def test_expired_snapshot_is_an_error_and_not_a_key_without_versions(page, cluster, client):
    txid = client.put("a/key", "value").txid
    open_page(page, cluster, client.tenant, f"prefix=a/&asOf={txid}")
    expire_snapshots(cluster, client)
    get_key_links(page).click()
    expect(page.locator("#data-error")).to_contain_text("history_expired")
    expect(page.locator("#versions-message")).to_have_text("The versions could not be loaded.")


def test_refused_txid_between_epochs_links_to_the_previous_one(page, cluster, client):
    txid = client.put("key", "value").txid
    open_page(page, cluster, client.tenant)
    error = {"code": "history_expired", "message": "txid is skipped", "previous_txid": txid}
    page.route(KEY_PAGE, lambda route: route.fulfill(status=410, json={"error": error}), times=1)
    submit_field(page, "#as-of", str(txid + 1))
    expect(page.locator("#data-error")).to_contain_text("txid is skipped")
    expect(get_key_links(page)).to_have_count(0)
    page.locator("#keys-message a").click()
    expect(page.locator("#snapshot-label")).to_have_text(f"Snapshot · txid {txid}")


def test_error_of_an_export_outlasts_a_refresh(page, cluster, client):
    open_page(page, cluster, client.tenant)
    body = {"error": {"code": "data_corrupt", "message": "an object is missing"}}
    page.route(re.compile("with_ttl"), lambda route: route.fulfill(status=500, json=body))
    page.get_by_role("button", name="Export snapshot").click()
    expect(page.locator("#data-error")).to_contain_text("data_corrupt")
    client.put("key", "")
    expect(get_key_links(page)).to_have_text(["key"])
    expect(page.locator("#data-error")).to_contain_text("data_corrupt")


def test_live_changes_start_again_after_an_expired_gap(page, cluster, client):
    open_page(page, cluster, client.tenant, "prefix=a/")
    client.put("a/before", "")
    expect(get_key_links(page)).to_have_text(["before"])
    page.get_by_label("Follow").uncheck()
    client.put("a/missed", "")
    expire_snapshots(cluster, client)
    page.get_by_label("Follow").check()
    expect(page.locator("#data-error")).to_contain_text("history_expired")
    page.get_by_role("button", name="Show").click()
    expect(page.locator("#snapshot-label")).to_contain_text("Latest")
    client.put("a/after", "")
    expect(page.locator("#change-rows a")).to_have_text(["a/after"])


@pytest.mark.parametrize("unit", ["a", "\U0001f600"])
def test_diff_shows_a_difference_at_the_end_of_a_long_line(page, cluster, client, unit):
    client.put("key", unit * 100_000 + "old")
    client.put("key", "inserted\n" + unit * 100_000 + "new")
    sign_in(page, cluster, f"data?tenant={client.tenant}&key=key")
    expected = [re.compile(f"⋯ (?:{unit})+{end}$") for end in ("old", "new")]
    lines = page.locator("#version-list li").first.locator("del, ins")
    expect(lines).to_have_text([expected[0], "inserted", expected[1]])


def test_next_token_sees_nothing_that_a_refused_one_has_read(page, cluster, client):
    client.put("key", "")
    token = client.create_token("read", all_tenants=True)
    other_tenant = f"{client.tenant}-other"
    sign_in(page, cluster, f"data?tenant={other_tenant}", token)
    suggestions = page.locator("#tenant-names option")
    expect(suggestions).not_to_have_count(0)
    expect(page.locator("#live-state")).to_have_text("0 received")
    body = {"error": {"code": "unauthenticated", "message": "the token has expired"}}
    page.route(KEY_PAGE, lambda route: route.fulfill(status=401, json=body), times=1)
    page.get_by_role("button", name="Show").click()
    expect(page.locator("#sign-in-error")).to_contain_text("unauthenticated")
    page.get_by_label("Token").fill(cluster.create_token(other_tenant, "read"))
    page.get_by_role("button", name="Sign in").click()
    expect(page.locator("#live-state")).to_have_text("0 received")
    assert suggestions.count() == 0


def test_more_tabs_than_connections_stay_usable(page, cluster, client):
    tabs = [page, *(page.context.new_page() for _ in range(6))]
    for tab in tabs:
        open_page(tab, cluster, client.tenant)
    client.put("key", "")
    expect(get_key_links(tabs[-1])).to_have_text(["key"])
    expect(page.locator("#live-state")).to_have_text("Paused for other tabs")
    expect(page.locator("#snapshot-label")).not_to_contain_text("Latest")
    page.get_by_role("heading", name="Keys").click()
    expect(get_key_links(page)).to_have_text(["key"])


def test_click_on_a_live_change_survives_further_changes(page, cluster, client):
    open_page(page, cluster, client.tenant)
    client.put("first", "")
    page.locator("#change-rows a").hover()
    page.mouse.down()
    client.put("second", "")
    expect(page.locator("#live-state")).to_have_text("2 received")
    page.mouse.up()
    expect(page.locator("#selected-key")).to_have_text("first")
    expect(page.locator("#change-rows a")).to_have_text(["second", "first"])


def test_change_is_shown_while_the_watch_is_behind_the_snapshot(page, cluster, client):
    # The test writes the watch's events, so the backlog lasts until the test ends.
    page.add_init_script("""
        const fetchFromNode = fetch;
        window.fetch = async (url, options) => {
          if (!url.includes("/watch")) return fetchFromNode(url, options);
          const start = (controller) => {
            window.sendEvent = (text) => controller.enqueue(new TextEncoder().encode(text));
          };
          return new Response(new ReadableStream({ start }));
        };
    """)

    def send_transaction(txid):
        data = json.dumps({"txid": txid, "commit_time": "2026-01-01T00:00:00Z", "changes": []})
        page.evaluate(
            "text => sendEvent(text)", f"event: transaction\ndata: {data}\nid: {txid}\n\n"
        )

    client.put("key", "first")
    sign_in(page, cluster, f"data?tenant={client.tenant}&key=key")
    expect(page.locator(".value")).to_have_text("first")
    backlog_txids = [client.put("other", "").txid for _ in range(2)]
    client.put("key", "second")
    send_transaction(backlog_txids[0])
    expect(page.locator(".value")).to_have_text("second")
    client.put("key", "third")
    send_transaction(backlog_txids[1])
    expect(page.locator(".value")).to_have_text("third")


@pytest.mark.parametrize("slow_task", ["versions", "refresh"])
def test_snapshot_is_not_labelled_latest_while_slow_versions_delay_a_change(
    page, cluster, client, slow_task
):
    client.put("key", "old")
    open_page(page, cluster, client.tenant, "key=key")
    expect(page.locator(".value")).to_have_text("old")
    histories = HeldRequests(page, KEY_HISTORY)
    if slow_task == "versions":
        page.get_by_role("button", name="Show").click()
        histories.wait_for_request()
    client.put("key", "new")
    label = page.locator("#snapshot-label")
    expect(label).to_have_text(re.compile("^Snapshot .* Loading newer changes$"))
    histories.release_all()
    expect(page.locator("#key-rows td code").last).to_have_text("new")
    expect(label).to_contain_text("Latest")


def test_silent_watch_ends_before_the_timeout_of_other_requests(page, own_cluster, tenant):
    """Only the watch reaches the paused node, as behind a load balancer."""
    page.clock.install(time=time.time() - 3600)
    page.clock.pause_at(time.time())
    page.route("**/livez", lambda route: route.fulfill(body="ok"))
    with page.expect_request(re.compile(r"/watch\?")) as watch:
        sign_in(page, own_cluster, f"data?tenant={tenant}")
    expect(page.locator("#live-state")).to_have_text("0 received")
    expect(page.locator("#snapshot-label")).to_contain_text("Latest")
    with own_cluster.pause_node(0):
        # A heartbeat that is still in transit restarts the timer.
        for _ in range(3):
            page.clock.run_for(3100)
        expect(page.locator("#live-state")).to_have_text("Reconnecting")
        expect(page.locator("#snapshot-label")).not_to_contain_text("Latest")
    assert watch.value.headers["logkv-heartbeat-ms"] == "1000"
