"""The console says "Latest" only after a recent latest read, and its link names its view."""

import os
import re
import signal

import pytest
from playwright.sync_api import expect

from cluster import wait_until
from console import get_key_links, sign_in, submit_field


def test_view_is_not_latest_while_only_the_watch_answers(page, cluster, client):
    client.put("key", "value")
    sign_in(page, cluster, f"data?tenant={client.tenant}")
    label, slider = page.locator("#snapshot-label"), page.get_by_role("slider")
    expect(label).to_contain_text("Latest")
    expect(slider).to_be_enabled()
    page.route(re.compile(r"/(keys|history)\b"), lambda route: route.abort())
    expect(label).not_to_contain_text("Latest")
    expect(slider).not_to_have_value("1000")
    expect(page.locator("#live-state")).to_have_text("0 received")
    page.unroute_all()
    expect(label).to_contain_text("Latest")
    expect(slider).to_have_value("1000")


def test_node_without_a_sequencer_ends_latest_before_its_watch_ends(page, own_cluster, tenant):
    sign_in(page, own_cluster, f"data?tenant={tenant}")
    label = page.locator("#snapshot-label")
    expect(label).to_contain_text("Latest")
    pids = [sequencer["pid"] for sequencer in own_cluster.read_description()["sequencers"]]
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        expect(label).to_contain_text("Checking for newer changes")
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
    expect(label).to_contain_text("Latest")


@pytest.mark.parametrize("control", ["#more-versions", "#more-keys", "#follow"])
def test_link_of_a_frozen_view_opens_that_view(page, cluster, client, control):
    client.transact({f"other-{index}": "" for index in range(110)})
    txid = [client.put("key", str(count)).txid for count in range(22)][-1]
    sign_in(page, cluster, f"data?tenant={client.tenant}&key=key")
    expect(page.locator(".value")).to_have_text("21")
    page.locator(control).click()
    client.put("key", "new")
    expect(page).to_have_url(re.compile(f"asOf={txid}$"))
    page.reload()
    expect(page.locator("#snapshot-label")).to_have_text(f"Snapshot · txid {txid}")
    expect(page.locator(".value")).to_have_text("21")


def test_link_has_no_txid_once_the_view_follows_again(page, cluster, client):
    client.put("key", "value")
    sign_in(page, cluster, f"data?tenant={client.tenant}")
    page.get_by_label("Follow").uncheck()
    expect(page).to_have_url(re.compile("asOf="))
    page.get_by_label("Follow").check()
    expect(page).not_to_have_url(re.compile("asOf="))


def test_slider_is_at_the_time_of_a_txid_on_a_quiet_prefix(page, cluster, client):
    client.put("quiet/key", "")
    txid = client.put("other", "").txid
    sign_in(page, cluster, f"data?tenant={client.tenant}&prefix=quiet/&asOf={txid}")
    slider = page.get_by_role("slider")
    wait_until(lambda: 0 < int(slider.input_value()) < 500, "the txid is in the older half")
    submit_field(page, "#as-of", "Latest")
    expect(slider).to_have_value("1000")
    expect(page.locator("#snapshot-label")).to_contain_text("Latest")


@pytest.mark.parametrize("is_following", [True, False])
def test_data_of_a_revoked_token_leaves_the_page(page, cluster, client, is_following):
    client.put("key", "confidential")
    token = cluster.create_token(client.tenant, "read")
    sign_in(page, cluster, f"data?tenant={client.tenant}", token)
    expect(get_key_links(page)).to_have_text(["key"])
    page.get_by_label("Follow").set_checked(is_following)
    client.revoke_token(token)
    expect(page.locator("#sign-in-error")).to_contain_text("unauthenticated")
    assert "confidential" not in page.content()
