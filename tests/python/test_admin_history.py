"""Operators' tokens, and the history of their changes."""

import json
import subprocess
import urllib.error
import uuid
from datetime import timedelta

import pytest

import logkv
from cluster import send_request


def create_operator(cluster, label):
    arguments = ["token", "create", "--scope", "admin", "--label", label, "--json"]
    created = json.loads(cluster.run_command("unused", *arguments))
    return created["token"], created["token_id"]


def test_every_change_names_its_operator_and_survives_retention_and_deletion(own_cluster):
    cluster, url = own_cluster, own_cluster.urls[0]
    token, token_id = create_operator(cluster, "on-call")
    with logkv.Client(url, token, tenant="acme") as client:
        client.put("a", "1")
        assert [each.writer for each in client.history(key="a")] == [token_id]
        tenant_token = client.create_token("read", label="reports")
        client.revoke_token(tenant_token)
        client.revoke_token(tenant_token)
        send_request("PUT", f"{url}/v1/tenants/acme/limits", token, {"writes_per_s": 7})
        client.set_tenant_retention(timedelta(hours=1), destroy_history=True)
        with pytest.raises(logkv.InvalidArgumentError):
            client.set_tenant_retention(timedelta(minutes=1))
        client.revoke_tenant_tokens()
        client.undrain_node(client.drain_node(cluster.urls[-1]))
        send_request("POST", f"{url}/v1/handoff", token)
        body = {"retention_ms": 1000, "destroy_history": True}
        deletion = client.delete_tenant(destroy_history=True)
        send_request("PUT", f"{url}/v1/retention", token, body)
        cluster.wait_for_floor("other", deletion.txid)
        creation, *events = client.list_admin_events()

    assert (creation.writer, creation.target, creation.new["scope"]) == ("admin", token_id, "admin")
    assert {(event.writer, event.writer_label) for event in events} == {(token_id, "on-call")}
    assert [(event.action, event.tenant) for event in events] == [
        ("create_token", "acme"),
        ("revoke_token", None),
        ("set_tenant_limits", "acme"),
        ("set_tenant_retention", "acme"),
        ("revoke_tenant_tokens", "acme"),
        ("drain_node", None),
        ("undrain_node", None),
        ("handoff", None),
        ("delete_tenant", "acme"),
        ("set_retention", None),
    ]
    by_action = {event.action: event for event in events}
    assert by_action["revoke_token"].target == by_action["create_token"].target
    limits = by_action["set_tenant_limits"]
    assert (limits.old["writes_per_s"], limits.new["writes_per_s"]) == (None, 7)
    assert by_action["delete_tenant"].old == {"retention_ms": 3_600_000, "limits": limits.new}
    assert by_action["set_retention"].old == {"retention_ms": 90 * 86_400_000}
    assert by_action["drain_node"].target == cluster.urls[-1]


def test_history_is_paged_and_starts_after_a_txid_or_a_time(own_cluster):
    with own_cluster.create_client("acme") as client:
        for index in range(4):
            client.create_token("read", label=f"line\n{index}")
        events = client.list_admin_events()
        assert client.list_admin_events(after=events[1].txid) == events[2:]
        assert client.list_admin_events(after=events[1].time) == events[2:]
    first = json.loads(
        own_cluster.send_request("GET", "/v1/admin-history?after_time=-3650d&limit=3")
    )
    path = f"/v1/admin-history?after_time=-3650d&cursor={first['next_cursor']}"
    second = json.loads(own_cluster.send_request("GET", path))
    rows = first["events"] + second["events"]
    assert ([row["txid"] for row in rows], second["next_cursor"]) == (
        [event.txid for event in events],
        None,
    )
    assert json.loads(own_cluster.run_command("acme", "admin-history", "--json"))["events"] == rows
    assert len(own_cluster.run_command("acme", "admin-history", "--limit", "2").splitlines()) == 3
    assert json.loads(own_cluster.send_request("GET", "/v1/tenants"))["tenants"] == []


def test_repeated_deletion_is_one_event(client):
    time_ms = int(client.put("a", "1").commit_time.timestamp() * 1000)
    request_id = uuid.UUID(int=time_ms << 80 | 7 << 76 | 2 << 62)
    for _ in range(2):
        client.delete_tenant(destroy_history=True, request_id=request_id)
    events = [event for event in client.list_admin_events() if event.tenant == client.tenant]
    assert [event.action for event in events] == ["delete_tenant"]


def test_operator_cannot_forge_an_event_or_outlast_a_revocation(cluster, client):
    token, token_id = create_operator(cluster, "first")
    with logkv.Client(cluster.urls[0], token, tenant=client.tenant) as operator:
        with pytest.raises(logkv.PermissionDeniedError, match="cluster's admin token"):
            operator.create_token("admin", label="second")
        for method, path, body in [
            ("PUT", "/keys/a", 1),
            ("DELETE", "", {"destroy_history": True}),
        ]:
            with pytest.raises(urllib.error.HTTPError, match="400"):
                send_request(method, f"{cluster.urls[0]}/v1/tenants/_admin{path}", token, body)
        cluster.send_request("POST", "/v1/tokens/revoke", {"token": token_id})
        with pytest.raises(logkv.UnauthenticatedError):
            operator.list_tokens()


def test_history_needs_a_token_for_all_tenants(cluster, client):
    url = f"{cluster.urls[0]}/v1/admin-history"
    with pytest.raises(urllib.error.HTTPError, match="403"):
        send_request("GET", url, client.create_token("write"))
    page = send_request("GET", url, client.create_token("read", all_tenants=True))
    assert json.loads(page)["events"]


@pytest.mark.parametrize(
    "arguments", [[], ["--label", "a", "--tenant", "acme"], ["--label", "a", "--prefix", "a/"]]
)
def test_operator_token_needs_a_label_and_has_no_tenant_or_prefix(cluster, arguments):
    with pytest.raises(subprocess.CalledProcessError):
        cluster.run_command("unused", "token", "create", "--scope", "admin", *arguments)
