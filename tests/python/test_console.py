"""The web console in headless Chromium."""

import json
import os
import re
import signal
import urllib.error

import pytest
from playwright.sync_api import expect

from cluster import send_request, start_cluster, wait_until
from console import download_file, export_values, get_key_links, sign_in, submit_field

MARKUP = '<img src="x" onerror="document.title=1"><b>'


def test_wrong_token_returns_to_sign_in(page, cluster):
    sign_in(page, cluster, "data", token="wrong")
    expect(page.locator("#sign-in-error")).to_contain_text("unauthenticated")
    expect(page.get_by_label("Token")).to_be_visible()


def test_browsing_by_prefix_and_by_page(page, cluster, client):
    keys = [f"{index:03}" for index in range(130)]
    client.transact({"top": "value", "a b+c/x/y": "", **{f"users/{key}": key for key in keys}})
    sign_in(page, cluster, f"data?tenant={client.tenant}")
    expect(get_key_links(page)).to_have_text(["a b+c/", "top", "users/"])
    get_key_links(page).first.click()
    expect(get_key_links(page)).to_have_text(["x/"])
    page.go_back()
    page.get_by_role("link", name="users/").click()
    expect(get_key_links(page)).to_have_text(keys[:100])
    page.get_by_role("button", name="More keys").click()
    expect(get_key_links(page)).to_have_text(keys)
    page.get_by_role("button", name="Sign out").click()
    expect(page.get_by_label("Token")).to_be_visible()
    assert page.evaluate("sessionStorage.length") == 0


def test_totals_follow_the_prefix_and_the_snapshot(page, cluster, client):
    txid = client.transact({"a/1": "12345", "b": ""}).txid
    sign_in(page, cluster, f"data?tenant={client.tenant}&prefix=a/")
    totals = page.locator("#key-totals")
    expect(totals).to_have_text("1 key · 8 B")
    client.put("a/2", "1")
    expect(totals).to_have_text("2 keys · 12 B")
    submit_field(page, "#as-of", str(txid))
    expect(totals).to_have_text("1 key · 8 B")


def test_large_prefix_is_counted_whole_on_request(page, cluster, client):
    for start in range(0, 101_000, 1000):
        client.transact({f"{index:06}": "" for index in range(start, start + 1000)})
    sign_in(page, cluster, f"data?tenant={client.tenant}")
    expect(page.locator("#key-totals")).to_contain_text("At least")
    page.get_by_role("button", name="Count all").click()
    expect(page.locator("#key-totals")).to_have_text("101,000 keys · 591.8 KiB")
    expect(page.locator("#count-keys")).to_be_hidden()


def test_slider_and_as_of_show_earlier_snapshots(page, cluster, client):
    client.put("first", "1")
    client.get("first")
    second = client.put("second", "2")
    client.delete("first")
    sign_in(page, cluster, f"data?tenant={client.tenant}")
    expect(get_key_links(page)).to_have_text(["second"])
    page.get_by_role("slider").fill("0")
    expect(get_key_links(page)).to_have_text(["first"])
    page.get_by_role("slider").fill("1000")
    expect(get_key_links(page)).to_have_text(["second"])
    for as_of, expected in ((str(second.txid), ["first", "second"]), ("tomorrow", [])):
        page.get_by_label("As of").fill(as_of)
        page.get_by_role("button", name="Show").click()
        expect(get_key_links(page)).to_have_text(expected)
    expect(page.locator("#data-error")).to_contain_text("tomorrow")


def test_versions_show_exact_differences(page, cluster, client):
    for count in range(22):
        client.put("..", json.dumps({"id": 2**63 + 1, "count": count}))
    client.put_many({f"other/{index}": "" for index in range(5000)})
    client.delete("..")
    sign_in(page, cluster, f"data?tenant={client.tenant}&key=..")
    versions = page.locator("#version-list li")
    expect(versions).to_have_count(20)
    expect(versions.nth(0).locator(".badge")).to_have_text("delete")
    expect(versions.nth(1)).to_contain_text(f'"id": {2**63 + 1},')
    expect(versions.nth(19).locator("del, ins")).to_have_text(['"count": 2', '"count": 3'])
    page.get_by_role("button", name="Older versions").click()
    expect(versions).to_have_count(23)
    expect(versions.nth(20).locator("del, ins")).to_have_text(['"count": 1', '"count": 2'])
    expect(page.get_by_role("button", name="Older versions")).to_be_hidden()


def test_stored_markup_and_control_characters_stay_text(page, cluster, client):
    sign_in(page, cluster, f"data?tenant={client.tenant}")
    expect(page.locator("#live-state")).to_have_text("0 received")
    client.transact({MARKUP: MARKUP, "a\u202eb\x1b": "line\r\n", "binary": b"\xff\x00"})
    expect(get_key_links(page)).to_have_text([MARKUP, "a\\u{202e}b\\u{1b}", "binary"])
    expect(page.locator("#change-rows")).to_contain_text(MARKUP)
    for index, expected in ((2, ["ff 00"]), (1, ["line\\r", ""]), (0, [MARKUP])):
        get_key_links(page).nth(index).click()
        expect(page.locator("#version-list ins")).to_have_text(expected)
    expect(page.locator("main img, main b")).to_have_count(0)


def test_live_changes_resume_after_the_node_restarts(page, own_cluster, tenant):
    sign_in(page, own_cluster, f"data?tenant={tenant}&key=a")
    expect(page.locator("#live-state")).to_have_text("0 received")
    with own_cluster.create_client(tenant) as client:
        client.put("a", "1")
        expect(page.locator("#version-list ins")).to_have_text(["1"])
        own_cluster.kill_node(0)
        client.put("b", "2")
        client.put("a", "3")
    expect(page.locator("#change-rows a")).to_have_text(["a", "b", "a"])
    expect(page.locator("#version-list ins")).to_have_text(["3", "1"])


def test_exports_equal_those_of_the_command_line(page, cluster, client):
    client.transact({"a/1": "é\n", "a/2": b"\xff", "a/3": "", "b": "excluded"})
    client.delete("a/3")
    sign_in(page, cluster, f"data?tenant={client.tenant}&prefix=a/")
    expect(get_key_links(page)).to_have_text(["1", "2"])
    for name, arguments in (("Export snapshot", []), ("Export history", ["--history"])):
        with page.expect_download() as download:
            page.get_by_role("button", name=name).click()
        expected = cluster.run_command(client.tenant, "export", "--prefix", "a/", *arguments)
        assert download.value.path().read_bytes() == expected != b""


def test_prefix_token_fills_in_its_tenant_and_prefix(page, cluster, client):
    client.transact({"públic?/key": "value", "private/key": "secret"})
    sign_in(page, cluster, "data", cluster.create_token(client.tenant, "read", "públic?/"))
    expect(page.locator("#tenant")).to_have_value(client.tenant)
    expect(page.locator("#prefix")).to_have_value("públic?/")
    expect(page.locator("#breadcrumbs a")).to_have_text(["públic?/"])
    submit_field(page, "#prefix", "")
    expect(page.locator("#data-error")).to_contain_text("permission_denied")
    page.go_back()
    get_key_links(page).click()
    expect(page.locator("#version-list ins")).to_have_text(["value"])
    expect(page.locator("#data-error")).to_be_hidden()
    page.get_by_role("link", name="Cluster").click()
    expect(page.locator("#cluster-error")).to_contain_text("admin token")


def test_version_from_before_the_retention_floor_is_shown(page, tmp_path, tenant):
    with (
        start_cluster(tmp_path, "--retention", "2s") as cluster,
        cluster.create_client(tenant) as client,
    ):
        client.put("key", "value")
        wait_until(lambda: not list(client.history()), "the floor passes the write")
        sign_in(page, cluster, f"data?tenant={tenant}&key=key")
        expect(page.locator("#version-list")).to_contain_text("before the retention floor")
        expect(page.locator("#version-list pre")).to_have_text("value")


def test_cluster_page_shows_nodes_shards_and_latency(page, cluster, tenant):
    sign_in(page, cluster, "cluster")
    expect(page.locator("#nodes td:first-child")).to_have_count(len(cluster.urls))
    status = json.loads(cluster.send_request("GET", "/v1/status"))
    expect(page.locator("#shards td:first-child")).to_have_count(len(status["shards"]))
    expect(page.locator("#summary")).to_contain_text(status["sequencer_address"])

    def has_every_line():
        for method, body in (("PUT", "value"), ("GET", None)):
            cluster.send_request(method, f"/v1/tenants/{tenant}/keys/key", body)
        return page.locator("#charts path[d*='L']").count() == 7

    wait_until(has_every_line, "each series of each chart has a line")


def test_cluster_page_shows_the_changes_of_an_operator_as_text(page, own_cluster):
    body = {"scope": "admin", "label": MARKUP}
    token = json.loads(own_cluster.send_request("POST", "/v1/tokens", body))["token"]
    send_request("POST", f"{own_cluster.urls[0]}/v1/handoff", token)
    sign_in(page, own_cluster, "cluster", token=token)
    rows = page.locator("#admin-history tr")
    expect(rows).to_contain_text(["Action", f"{MARKUP}handoff", "create_token"])


def test_cluster_page_shows_the_usage(page, own_cluster):
    for key in "abc":
        own_cluster.send_request("PUT", f"/v1/tenants/acme/keys/{key}", 1)

    def has_every_write():
        rows = json.loads(own_cluster.send_request("GET", "/v1/usage"))["tenants"]
        return [row["write_count"] for row in rows] == [3]

    wait_until(has_every_write, "the usage has every write")
    sign_in(page, own_cluster, "cluster")
    expect(page.locator("#usage td:nth-child(-n+2)")).to_have_text(["acme", "3"])


def test_cluster_page_names_a_throttled_tenant(page, cluster, tenant):
    cluster.send_request("PUT", f"/v1/tenants/{tenant}/limits", {"reads_per_s": 0})
    sign_in(page, cluster, "cluster")

    def is_in_both_tables():
        with pytest.raises(urllib.error.HTTPError, match="429"):
            cluster.send_request("GET", f"/v1/tenants/{tenant}/keys/key")
        return page.locator("#busiest-tenants, #throttled-tenants").get_by_text(tenant).count() == 2

    wait_until(is_in_both_tables, "the tenant is listed as busy and as throttled")


def test_version_shows_the_label_of_its_writer_as_text(page, cluster, client):
    token = client.create_token("write", label=MARKUP)
    send_request("PUT", f"{cluster.urls[0]}/v1/tenants/{client.tenant}/keys/key", token, 1)
    sign_in(page, cluster, f"data?tenant={client.tenant}&key=key")
    expect(page.locator("#version-list header")).to_contain_text(f"({MARKUP})")


def test_large_value_is_shown_whole_beside_its_changed_lines(page, cluster, client):
    fields = {str(index): 0 for index in range(2000)}
    client.put("key", json.dumps(fields))
    fields |= {"0": 1, "1999": 1}
    client.put("key", json.dumps(fields))
    sign_in(page, cluster, f"data?tenant={client.tenant}&key=key")
    newest = page.locator("#version-list li").first
    expect(newest.locator("del, ins")).to_have_text(
        ['"0": 0,', '"0": 1,', '"1999": 0', '"1999": 1']
    )
    assert json.loads(newest.locator(".value").text_content()) == fields
    page.get_by_label("Indent JSON").uncheck()
    expect(newest.locator("ins")).to_have_text([json.dumps(fields)])


@pytest.mark.parametrize("unit", [b"\0", b"a\0", b"\n", b"\xff", b"a", b"\0\n", "\u0301".encode()])
def test_display_of_the_largest_value_is_bounded(page, cluster, client, unit):
    value = unit * ((1 << 20) // len(unit))
    client.put("key", b"b" + value[1:])
    client.put("key", value)
    sign_in(page, cluster, f"data?tenant={client.tenant}&key=key")
    expect(page.locator(".value")).to_contain_text("more characters")
    assert page.locator("#version-list *").count() < 12_000
    assert len(page.locator("#version-list").text_content()) < 400_000
    assert download_file(page, "Download") == value


def test_name_of_a_deleted_key_leads_to_its_versions(page, cluster, client):
    client.put("a/key", "value")
    client.delete("a/key")
    sign_in(page, cluster, f"data?tenant={client.tenant}&prefix=a/key")
    page.locator("#keys-message a").click()
    expect(page.locator("#version-list .badge")).to_have_text(["delete", "put"])


def test_long_value_keeps_its_scroll_position_when_it_is_rewritten(page, cluster, client):
    client.put("key", "line\n" * 200)
    sign_in(page, cluster, f"data?tenant={client.tenant}&key=key")
    value = page.locator(".value")
    value.evaluate("value => value.scrollTo(0, 500)")
    client.put("key", "line\n" * 200 + "new")
    expect(value).to_contain_text("new")
    expect(value).to_have_js_property("scrollTop", 500)


def test_link_has_the_txid_of_a_relative_time(page, cluster, client):
    commit = client.put("key", "value")
    sign_in(page, cluster, f"data?tenant={client.tenant}")
    submit_field(page, "#as-of", "-1ms")
    expect(page).to_have_url(re.compile(f"asOf={commit.txid}$"))
    expect(page.locator("#snapshot-label")).to_have_text(f"Snapshot · txid {commit.txid}")


def test_as_of_accepts_the_txids_and_times_that_the_page_shows(page, cluster, client):
    sign_in(page, cluster, f"data?tenant={client.tenant}&key=key")
    expect(page.locator("#live-state")).to_have_text("0 received")
    txid = client.put("key", "old").txid
    expect(page.locator(".value")).to_have_text("old")
    selectors = ["#snapshot-label", "#timeline-start", "#change-rows td"]
    selectors += ["#version-list a", "#version-list header .muted"]
    texts = [page.locator(selector).first.text_content() for selector in selectors]
    client.put("key", "new")
    for text in [*texts, f"{txid:,}", texts[1].removesuffix(" UTC")]:
        for as_of, value, position in (("", "new", "1000"), (text, "old", "0")):
            submit_field(page, "#as-of", as_of)
            expect(page.locator(".value")).to_have_text(value)
            expect(page.get_by_role("slider")).to_have_value(position)


@pytest.mark.parametrize("control", ["#more-keys", "#follow"])
def test_snapshot_that_is_not_refreshed_is_not_labelled_latest(page, cluster, client, control):
    txid = client.transact({f"{index:03}": "old" for index in range(130)}).txid
    sign_in(page, cluster, f"data?tenant={client.tenant}")
    label = page.locator("#snapshot-label")
    expect(label).to_have_text(f"Latest · txid {txid}")
    page.locator(control).click()
    expect(label).to_have_text(f"Snapshot · txid {txid}")
    new_txid = client.put("000", "new").txid
    if control == "#more-keys":
        expect(label).to_contain_text("newer changes")
    assert export_values(page)["000"] == "old"
    page.get_by_role("button", name="Show").click()
    expect(label).to_contain_text(f"txid {new_txid}")
    assert export_values(page)["000"] == "new"


def test_export_has_the_edited_prefix_and_every_visible_change(page, cluster, client):
    client.transact({"a/1": "", "b/1": ""})
    sign_in(page, cluster, f"data?tenant={client.tenant}&prefix=a/")
    expect(page.locator("#live-state")).to_have_text("0 received")
    client.put("a/2", "")
    expect(page.locator("#live-state")).to_have_text("1 received")
    assert list(export_values(page)) == ["a/1", "a/2"]
    page.locator("#prefix").fill("b/")
    assert list(export_values(page)) == ["b/1"]
    expect(page.locator("#breadcrumbs")).to_contain_text("b/")


def test_follow_resumes_where_it_stopped(page, cluster, client):
    sign_in(page, cluster, f"data?tenant={client.tenant}")
    expect(page.locator("#live-state")).to_have_text("0 received")
    for key in "abc":
        page.get_by_label("Follow").set_checked(key != "b")
        client.put(key, "")
    expect(page.locator("#change-rows a")).to_have_text(["c", "b", "a"])
    expect(get_key_links(page)).to_have_text(["a", "b", "c"])


def test_pages_are_appended_in_key_order_and_long_keys_are_whole(page, cluster, client):
    names = [f"{index:03}" + "/" * (index % 2) for index in range(150)]
    names += ["x" * 1000, "\uffee", "\U0001f600/"]
    client.transact({name + "key" * name.endswith("/"): "" for name in names})
    sign_in(page, cluster, f"data?tenant={client.tenant}")
    expect(get_key_links(page)).to_have_text(names[:100])
    page.get_by_role("button", name="More keys").click()
    expect(get_key_links(page)).to_have_text(names)
    cell = page.locator("#key-rows td", has_text="xxx")
    assert cell.evaluate("cell => cell.scrollWidth <= cell.clientWidth")


def test_paused_node_is_reported(page, own_cluster, tenant):
    sign_in(page, own_cluster, f"data?tenant={tenant}")
    expect(page.locator("#live-state")).to_have_text("0 received")
    with own_cluster.pause_node(0), own_cluster.create_client(tenant) as client:
        client.put("key", "")
        expect(page.locator("#notice")).to_contain_text("did not answer")
        expect(page.locator("#live-state")).to_have_text("Reconnecting")
        expect(page.locator("#snapshot-label")).not_to_contain_text("Latest")
    expect(get_key_links(page)).to_have_text(["key"])
    expect(page.locator("#notice")).to_be_hidden()


@pytest.mark.parametrize("resource", ["keys", "history"])
def test_panels_load_after_an_outage(page, cluster, client, resource):
    client.put("key", "value")
    page.route(re.compile(f"/{resource}\\?"), lambda route: route.abort())
    sign_in(page, cluster, f"data?tenant={client.tenant}&prefix=k&key=key")
    expect(page.locator("#notice")).to_contain_text("unreachable")
    page.unroute_all()
    expect(page.locator(".value")).to_have_text("value")
    expect(page.get_by_role("slider")).to_be_enabled()
    expect(page.locator("#notice")).to_be_hidden()


def test_lost_node_is_reported_across_a_handoff_until_it_recovers(page, own_cluster):
    url = own_cluster.urls[1]
    sign_in(page, own_cluster, "cluster")
    row = page.locator("#nodes tr", has_text=url)
    expect(row).to_contain_text("connected")
    pid = own_cluster.get_node_pid(2)
    os.kill(pid, signal.SIGTERM)
    wait_until(lambda: own_cluster.get_node_pid(2) != pid, "the drained node has restarted")

    def list_replica_urls():
        shards = json.loads(own_cluster.send_request("GET", "/v1/status"))["shards"]
        return [url for shard in shards for url in shard["replica_urls"]]

    # A node that joins after the loss would count as the lost node's replacement.
    wait_until(lambda: own_cluster.urls[2] in list_replica_urls(), "the drained node serves again")
    with own_cluster.pause_node(1):
        expect(row).to_contain_text("lost at")
        expect(page.locator("#problems")).to_contain_text("every shard has its replicas again")
        own_cluster.send_request("POST", "/v1/handoff")
        assert (
            f"problem: compute node {url} is lost"
            in own_cluster.run_command("any", "status").decode()
        )
    expect(row).to_contain_text("recovered at")
    expect(page.locator("#takeover")).to_contain_text("was replaced by")
    expect(page.locator("#problems")).to_be_empty()
    status = json.loads(own_cluster.send_request("GET", "/v1/status"))
    assert own_cluster.urls[2] not in [loss["url"] for loss in status["node_losses"]]
