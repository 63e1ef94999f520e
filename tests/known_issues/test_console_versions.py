"""The console's list of a key's versions."""

import shutil
from concurrent.futures import ThreadPoolExecutor

from playwright.sync_api import expect, sync_playwright

from outcomes import check_promise, mark_known_issue
from store import ADMIN_TOKEN, start_store

VERSION_COUNT = 6000


@mark_known_issue("R3I2")
def test_console_downloads_part_of_history_after_restart_of_sequencer():
    """Without the restart, the first page downloads 4,096 versions."""
    store, node = start_store("--shards=1", profile="instant")
    with ThreadPoolExecutor(50) as executor:
        list(
            executor.map(
                node.write_values, ["acme"] * VERSION_COUNT, [{"key": "v"}] * VERSION_COUNT
            )
        )
    store.sequencers[0].stop_process()
    store.sequencers[0].start_process()
    node.write_values("acme", {"key": "last"})
    paths = []
    with sync_playwright() as playwright:
        arguments = ["--disable-gpu", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]
        browser = playwright.chromium.launch(
            executable_path=shutil.which("chromium"), args=arguments
        )
        page = browser.new_page()
        page.on("request", lambda request: paths.append(request.url.removeprefix(node.url)))
        page.goto(f"{node.url}/#data?tenant=acme")
        page.get_by_label("Token").fill(ADMIN_TOKEN)
        page.get_by_role("button", name="Sign in").click()
        page.locator("#key-rows a").first.click()
        expect(page.locator("#version-list > li")).to_have_count(20, timeout=90_000)
    version_count = sum(
        node.open_connection().send_request("GET", path)[1].count(b'"changes"')
        for path in paths
        if "/history" in path and "key=key" in path
    )
    assert version_count >= 20, paths
    check_promise(version_count < VERSION_COUNT, f"the console downloads {version_count} versions")
