"""The web console in headless Chromium."""

import json
import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

from cluster import TIMEOUT_S, start_cluster, wait_until

CHROMIUM = shutil.which("chromium") or shutil.which("chromium-browser")
MARKUP = '<img src="x" onerror="document.title=1"><b>'

pytestmark = pytest.mark.skipif(
    not CHROMIUM,
    reason="the console tests need `chromium` on PATH (apt-get install chromium)",
)
expect.set_options(timeout=TIMEOUT_S * 1000)


@pytest.fixture(scope="module")
def browser():
    with sync_playwright() as playwright:
        arguments = ["--disable-gpu", "--disable-quic"]
        arguments += ["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]
        yield playwright.chromium.launch(executable_path=CHROMIUM, args=arguments)


@pytest.fixture
def page(browser):
    """A page that fails its test on an uncaught error or a violation of the security policy."""
    with browser.new_context(viewport={"width": 1440, "height": 900}) as context:
        page, errors = context.new_page(), []
        page.on("pageerror", lambda error: errors.append(error))
        page.on("console", lambda each: "Security Policy" in each.text and errors.append(each.text))
        yield page
        assert errors == []


def sign_in(page, cluster, route, token=None):
    page.goto(f"{cluster.urls[0]}/#{route}")
    page.get_by_label("Token").fill(token or cluster.admin_token)
    page.get_by_role("button", name="Sign in").click()


def get_key_links(page):
    return page.locator("#key-rows a")


def test_wrong_token_returns_to_sign_in(page, cluster):
    sign_in(page, cluster, "data", token="wrong")
    expect(page.locator("#sign-in-error")).to_contain_text("unauthenticated")
    expect(page.get_by_label("Token")).to_be_visible()


def test_browsing_by_prefix_and_by_page(page, cluster, client):
    keys = [f"{index:03}" for index in range(130)]
    client.transact({"top": "value", "a b+c/x/y": "", **{f"users/{key}": key for key in keys}})
    sign_in(page, cluster, f"data?tenant={client.tenant}")
    expect(get_key_links(page)).to_have_text(["a b+c/", "users/", "top"])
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


def test_prefix_token_browses_only_its_prefix(page, cluster, client):
    client.transact({"public/key": "value", "private/key": "secret"})
    token = cluster.create_token(client.tenant, "read", "public/")
    sign_in(page, cluster, f"data?tenant={client.tenant}", token)
    expect(page.locator("#data-error")).to_contain_text("permission_denied")
    page.get_by_role("textbox", name="Prefix").fill("public/")
    page.get_by_role("button", name="Show").click()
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
