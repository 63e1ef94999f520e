"""The operator's calls on a tenant, through the Python client and through HTTP."""

import json
import urllib.error
from datetime import timedelta

import pytest

import logkv
from cluster import wait_until


def test_tenant_retention_needs_confirmation_and_expires_history(client):
    old, new = client.put("a", "old"), client.put("a", "new")
    with pytest.raises(logkv.InvalidArgumentError, match="destroy_history"):
        client.set_tenant_retention(timedelta(seconds=1))
    client.set_tenant_retention(timedelta(seconds=1), destroy_history=True)
    wait_until(lambda: client.get_tenant_retention().floor_txid >= new.txid, "the floor advances")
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
