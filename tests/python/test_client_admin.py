"""The operator's calls on a tenant, through the Python client and through HTTP."""

import json
import re
import urllib.error
from datetime import timedelta

import pytest

import logkv
from cluster import send_request, wait_until


def test_tenant_retention_needs_confirmation_and_expires_history(cluster, client):
    old, new = client.put("a", "old"), client.put("a", "new")
    with pytest.raises(logkv.InvalidArgumentError, match="destroy_history"):
        client.set_tenant_retention(timedelta(seconds=1))
    client.set_tenant_retention(timedelta(seconds=1), destroy_history=True)
    cluster.wait_for_floor(client.tenant, new.txid)
    client.set_tenant_retention(None)
    assert client.get_tenant_retention().duration == timedelta(days=90)
    with pytest.raises(logkv.HistoryExpiredError):
        client.get("a", as_of=old.txid)


def test_deletion_ends_a_watch_and_empties_the_tenant(client):
    client.put("a", "old")
    watch = client.watch()
    with pytest.raises(logkv.InvalidArgumentError, match="destroy_history"):
        client.delete_tenant()
    deletion = client.delete_tenant(destroy_history=True)
    with pytest.raises(logkv.HistoryExpiredError, match=f"deleted at txid {deletion.txid}"):
        next(watch)
    commit = client.put("b", "new")
    assert [entry.key for entry in client.scan()] == ["b"]
    assert [transaction.txid for transaction in client.history()] == [commit.txid]


def test_http_sets_the_retention_and_deletes_the_tenant(cluster, tenant):
    def read_json(*arguments):
        return json.loads(cluster.send_request(*arguments))

    path, body = f"/v1/tenants/{tenant}", {"destroy_history": True}
    for method, suffix, invalid_body in [("DELETE", "", None), ("PUT", "/retention", body)]:
        with pytest.raises(urllib.error.HTTPError, match="400"):
            cluster.send_request(method, path + suffix, invalid_body)
    cluster.send_request("PUT", f"{path}/retention", body | {"retention_ms": 60_000})
    assert read_json("GET", f"{path}/retention")["retention_ms"] == 60_000
    txid = read_json("DELETE", path, body)["txid"]
    expected = read_json("GET", "/v1/retention") | {"retention_floor_txid": txid}
    assert read_json("GET", f"{path}/retention") == expected


def connect_with(cluster, token, tenant):
    return logkv.Client(cluster.urls, token, tenant=tenant)


def test_label_resolves_a_writer_and_revocation_by_tenant_spares_other_tokens(cluster, client):
    tenant, other = client.tenant, client.with_tenant(f"{client.tenant}-b")
    with (
        connect_with(cluster, client.create_token("write", label="billing"), tenant) as writer,
        connect_with(cluster, other.create_token("read", prefix="a"), other.tenant) as outsider,
    ):
        writer.put("a", "1")
        (transaction,) = writer.history()
        assert [token.label for token in writer.list_tokens(transaction.writer)] == ["billing"]
        assert writer.list_tokens(transaction.writer[:-1]) == []
        for denied in (outsider, outsider.with_tenant(tenant), writer.with_tenant(other.tenant)):
            with pytest.raises(logkv.PermissionDeniedError):
                denied.list_tokens()
        client.revoke_tenant_tokens()
        assert [token.is_revoked for token in client.list_tokens()] == [True]
        with pytest.raises(logkv.UnauthenticatedError):
            wait_until(lambda: not writer.get("a"), "the token is refused")
        assert outsider.get("a") is None
    with connect_with(cluster, client.create_token("read"), tenant) as successor:
        assert successor.get("a").value == b"1"
    with pytest.raises(logkv.InvalidArgumentError):
        client.with_tenant("_tokens").scan()


def test_cursor_of_the_token_list_grants_nothing(cluster, client):
    token, _ = client.create_token("read"), client.create_token("read")
    cursor = json.loads(cluster.send_request("GET", "/v1/tokens?limit=1"))["next_cursor"]
    for query, status in [("", "403"), (f"&tenant={client.tenant}", "400")]:
        with pytest.raises(urllib.error.HTTPError, match=status):
            send_request("GET", f"{cluster.urls[0]}/v1/tokens?cursor={cursor}{query}", token)


def test_token_for_all_tenants_only_reads_and_outlives_a_deletion(cluster, client):
    with pytest.raises(logkv.InvalidArgumentError, match="scope read"):
        client.create_token("write", all_tenants=True)
    token = client.create_token("read", all_tenants=True)
    client.delete_tenant(destroy_history=True)
    client.put("a", "1")
    page = json.loads(cluster.run_command(client.tenant, "tenant", "--json", f"--token={token}"))
    names = {row["tenant"] for row in page["tenants"]}
    assert client.tenant in names
    assert all(re.fullmatch("[a-z0-9-]+", name) for name in names)
    with connect_with(cluster, token, client.tenant) as reader:
        assert reader.get("a").value == b"1"
        for call in (
            lambda: reader.put("a", "2"),
            lambda: reader.create_token("read"),
            lambda: reader.delete_tenant(destroy_history=True),
        ):
            with pytest.raises(logkv.PermissionDeniedError):
                call()


def test_throttled_tenant_is_named_only_to_the_operator(cluster, client):
    path = f"/v1/tenants/{client.tenant}"
    cluster.send_request("PUT", f"{path}/limits", {"writes_per_s": 0})

    def is_listed():
        with pytest.raises(urllib.error.HTTPError, match="429"):
            cluster.send_request("PUT", f"{path}/keys/a", "1")
        rows = client.list_active_tenants()
        return any(r.tenant == client.tenant and r.throttled_per_s * r.writes_per_s for r in rows)

    wait_until(is_listed, "the tenant is listed")
    series = f'logkv_tenant_throttled_per_second{{tenant="{client.tenant}"}} '
    assert series in cluster.send_request("GET", "/v1/tenant-metrics")
    assert client.tenant not in cluster.send_request("GET", "/metrics")
    with pytest.raises(urllib.error.HTTPError, match="403"):
        send_request("GET", f"{cluster.urls[0]}/v1/tenant-metrics", client.create_token("read"))


def test_new_holder_of_a_name_does_not_see_the_tokens_of_the_deleted_tenant(cluster, client):
    client.create_token("read", label="old")
    client.delete_tenant(destroy_history=True)
    with connect_with(cluster, client.create_token("read", label="new"), client.tenant) as reader:
        assert [token.label for token in reader.list_tokens()] == ["new"]
    assert sorted(token.label for token in client.list_tokens()) == ["new", "old"]


def test_upgrade_of_the_format_names_the_processes_that_lack_it(cluster, client):
    status = json.loads(cluster.send_request("GET", "/v1/status"))
    version = status["format_version"]
    assert {status["newest_format_versions"][url] for url in cluster.urls} == {version}
    client.upgrade_format(version)
    expected = re.escape(f"{cluster.urls[0]} supports at most {version}")
    with pytest.raises(logkv.InvalidArgumentError, match=expected):
        client.upgrade_format(version + 1)
