"""Operates the web console for tests."""

import json


def sign_in(page, cluster, route, token=None):
    page.goto(f"{cluster.urls[0]}/#{route}")
    page.get_by_label("Token").fill(token or cluster.admin_token)
    page.get_by_role("button", name="Sign in").click()


def get_key_links(page):
    return page.locator("#key-rows a")


def submit_field(page, selector, text):
    page.locator(selector).fill(text)
    page.get_by_role("button", name="Show").click()


def download_file(page, button_name):
    with page.expect_download() as download:
        page.get_by_role("button", name=button_name).click()
    return download.value.path().read_bytes()


def export_values(page):
    rows = map(json.loads, download_file(page, "Export snapshot").splitlines())
    return {row["key"]: row["value"] for row in rows if "key" in row}
