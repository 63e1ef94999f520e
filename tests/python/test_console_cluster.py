"""The console's cluster page shows the current state, or says that it does not."""

import json
import re

from playwright.sync_api import expect

from cluster import wait_until
from console import sign_in

USAGE_PATTERN, STATUS_PATTERN = re.compile(r"/v1/usage\b"), re.compile(r"/v1/status\b")


def get_status(cluster):
    return json.loads(cluster.send_request("GET", "/v1/status"))


def test_usage_tells_a_deleted_tenant_from_the_next_one(page, own_cluster):
    own_cluster.send_request("PUT", "/v1/tenants/acme/keys/key", 1)
    own_cluster.send_request("DELETE", "/v1/tenants/acme", {"destroy_history": True})
    own_cluster.send_request("PUT", "/v1/tenants/acme/keys/key", 2)
    wait_until(
        lambda: len(json.loads(own_cluster.send_request("GET", "/v1/usage"))["tenants"]) == 2,
        "the usage has both tenants",
    )
    sign_in(page, own_cluster, "cluster")
    names = page.locator("#usage td:first-child")
    expect(names).to_have_count(2)
    assert sorted(names.all_inner_texts()) == ["acme", "acme (incarnation 0, deleted)"]
    expect(page.locator("#usage a")).to_have_text(["acme"])


def test_failed_load_of_the_usage_is_shown_until_a_retry_succeeds(page, cluster):
    page.route(USAGE_PATTERN, lambda route: route.abort())
    sign_in(page, cluster, "cluster")
    # The page has handled a status before it requests the next one.
    for _ in range(3):
        page.wait_for_event("request", lambda request: STATUS_PATTERN.search(request.url))
    assert "unreachable" in page.locator("#cluster-error").inner_text()
    page.unroute(USAGE_PATTERN)
    expect(page.locator("#usage-note")).to_contain_text(re.compile(r"As of .*\d\d:\d\d:\d\d"))
    expect(page.locator("#cluster-error")).to_be_hidden()


def test_takeover_during_a_visit_to_the_data_page_replaces_the_notice(page, own_cluster):
    def hand_off():
        wait_until(lambda: get_status(own_cluster)["standby_addresses"], "a standby is connected")
        own_cluster.send_request("POST", "/v1/handoff")
        status = get_status(own_cluster)
        return f"replaced by {status['sequencer_address']} (epoch {status['epoch']})"

    sign_in(page, own_cluster, "cluster")
    expect(page.locator("#summary")).to_contain_text("Sequencer")
    expect(page.locator("#takeover")).to_contain_text(hand_off())
    page.get_by_role("link", name="Data").click()
    expect(page.locator("#data-page")).to_be_visible()
    expected_text = hand_off()
    page.get_by_role("link", name="Cluster").click()
    expect(page.locator("#takeover")).to_contain_text(expected_text)


def test_nodes_have_no_state_while_the_status_fails(page, cluster):
    page.set_viewport_size({"width": 1440, "height": 400})
    sign_in(page, cluster, "cluster")
    table = page.locator("#nodes")
    expect(table).to_contain_text("connected")
    page.route(STATUS_PATTERN, lambda route: route.abort())
    expect(table).to_contain_text("unknown")
    expect(table).not_to_contain_text(re.compile("connected|warm"))
    page.locator("#shards").scroll_into_view_if_needed()
    expect(page.locator("#cluster-error")).to_be_in_viewport()
    page.unroute(STATUS_PATTERN)
    expect(table).to_contain_text("connected")


def test_sequencer_and_lost_node_have_their_zones(page, cluster):
    status = get_status(cluster)
    status["sequencer_zones"] = {status["sequencer_address"]: "zone-a"}
    status["node_losses"] = [{"url": "http://lost", "loss_time_us": 1, "zone": "zone-b"}]
    page.route(STATUS_PATTERN, lambda route: route.fulfill(json=status))
    sign_in(page, cluster, "cluster")
    expect(page.locator("#summary")).to_contain_text(f"{status['sequencer_address']} (zone-a)")
    expect(page.locator("#nodes tr", has_text="http://lost")).to_contain_text("zone-b")


def test_admin_history_shows_a_limit_above_2_to_the_53_exactly(page, cluster, tenant):
    limit = 2**53 + 1
    cluster.send_request("PUT", f"/v1/tenants/{tenant}/limits", {"storage_bytes": limit})
    sign_in(page, cluster, "cluster")
    row = page.locator("#admin-history tr", has_text=tenant)
    expect(row).to_contain_text(f'"storage_bytes":{limit}')


def test_state_is_unknown_while_the_status_is_overdue(page, cluster):
    sign_in(page, cluster, "cluster")
    expect(page.locator("#charts")).to_contain_text(re.compile(r"Commits \d"))
    held_routes = []
    page.route(STATUS_PATTERN, lambda route: held_routes.append(route))
    expect(page.locator("#cluster-error")).to_contain_text("overdue")
    expect(page.locator("#summary dd")).to_have_text(["unknown", "unknown"])
    expect(page.locator("#charts")).not_to_contain_text(re.compile(r"Commits \d"))
    expect(page.locator("#shards tr")).to_have_count(0)
    page.unroute(STATUS_PATTERN)
    expect(page.locator("#summary")).to_contain_text("Sequencer, epoch")
    expect(page.locator("#cluster-error")).to_be_hidden()


def test_refusal_stays_although_another_poll_succeeds(page, cluster):
    held_routes = []
    page.route(USAGE_PATTERN, lambda route: held_routes.append(route))
    refusal = {"error": {"code": "permission_denied", "message": "refused"}}
    page.route(STATUS_PATTERN, lambda route: route.fulfill(status=403, json=refusal))
    sign_in(page, cluster, "cluster")
    expect(page.locator("#cluster-error")).to_contain_text("needs the admin token")
    held_routes[0].continue_()
    expect(page.locator("#usage-note")).to_contain_text("As of")
    expect(page.locator("#cluster-error")).to_contain_text("needs the admin token")


def test_new_values_of_the_admin_history_are_in_view(page, cluster, client, tenant):
    client.set_tenant_limits(reads_per_s=10**9, writes_per_s=10**9, storage_bytes=10**15)
    client.set_tenant_limits(watch_count=10**6)
    page.set_viewport_size({"width": 1280, "height": 800})
    sign_in(page, cluster, "cluster")
    expect(page.locator("#admin-history tr", has_text=tenant)).to_have_count(2)
    box = page.locator("#admin-history").bounding_box()
    assert box["x"] + box["width"] <= 1280
