"""Usage and storage quotas, through the Python client, HTTP and the command line."""

import dataclasses
import json
import subprocess
import urllib.error
import urllib.request
from datetime import UTC, datetime
from functools import partial

import pytest

import logkv
from cluster import send_request, wait_until


def test_every_interface_reports_the_same_usage(cluster, client, tenant):
    client.put("key", "value")
    client.delete("absent")
    client.get("key")
    for url in cluster.urls:
        cluster.send_request("GET", f"/v1/tenants/{tenant}/keys/key", url=url)
    read_count = 1 + len(cluster.urls)
    expected = logkv.TenantUsage(tenant, 2, 14, read_count, 8 * read_count, 0, 8, 0, False)
    wait_until(lambda: client.get_usage("-2h").tenants == [expected], "the usage is recorded")
    assert expected in client.get_usage("-2h", all_tenants=True).tenants
    for text in [
        cluster.send_request("GET", f"/v1/tenants/{tenant}/usage?from_time=-2h"),
        cluster.run_command(tenant, "tenant", "usage", tenant, "--from-time", "-2h", "--json"),
    ]:
        assert json.loads(text)["tenants"] == [dataclasses.asdict(expected)]


def wait_for_reads(client, read_count):
    """Returns `read_count` and `read_bytes`, once the former has reached the argument."""

    def get_reads():
        rows = client.get_usage("-2h").tenants
        return (rows[0].read_count, rows[0].read_bytes) if rows else (0, 0)

    wait_until(lambda: get_reads()[0] >= read_count, "the reads are recorded")
    return get_reads()


def test_response_without_the_value_is_billed_no_bytes(cluster, client, tenant):
    txid = client.put("key", "value").txid
    for method, path, headers, expected_status in [
        ("GET", "keys/key", {"If-Match": f'"{txid + 1}"'}, 412),
        ("GET", "keys/key", {"If-None-Match": f'"{txid}"'}, 304),
        ("HEAD", "keys/key", {}, 200),
        ("HEAD", "keys", {}, 200),
        ("GET", "keys/key", {}, 200),
    ]:
        url = f"{cluster.urls[0]}/v1/tenants/{tenant}/{path}"
        headers["Authorization"] = f"Bearer {cluster.admin_token}"
        try:
            response = urllib.request.urlopen(
                urllib.request.Request(url, None, headers, method=method)
            )
        except urllib.error.HTTPError as error:
            response = error
        with response:
            assert response.status == expected_status
    assert wait_for_reads(client, 4) == (4, 8)


def test_scan_command_of_one_page_is_billed_one_read(cluster, client, tenant):
    for index in range(20):
        client.put(f"{index:03}", "value")
    cluster.run_command(tenant, "scan")
    assert wait_for_reads(client, 1) == (1, 160)


def test_prefix_conditions_are_free(cluster, client, tenant):
    txid = client.put("key", "value").txid
    client.put("changed", "value")
    for url in cluster.urls:
        with (
            cluster.create_client(tenant, endpoint=url, is_direct=True) as direct_client,
            pytest.raises(logkv.ConditionFailedError),
        ):
            direct_client.transact({"key": ""}, unchanged_since={"other": txid, "changed": txid})
    for url in cluster.urls:
        cluster.send_request("GET", f"/v1/tenants/{tenant}/keys/key", url=url)
    assert wait_for_reads(client, len(cluster.urls)) == (len(cluster.urls), 8 * len(cluster.urls))


@pytest.mark.parametrize("conditions", [{}, {"absent": 0}])
@pytest.mark.parametrize("node_index", range(3))
def test_read_limit_admits_all_prefix_conditions_together(cluster, tenant, conditions, node_index):
    with cluster.create_client(tenant, endpoint=cluster.urls[node_index], is_direct=True) as client:
        txid = client.put("key", "").txid
        client.set_tenant_limits(reads_per_s=1)
        for url in cluster.urls:
            get_limits = partial(
                cluster.send_request, "GET", f"/v1/tenants/{tenant}/limits", url=url
            )
            wait_until(lambda get=get_limits: "reads_per_s" in get(), f"{url} has the limit")
        client.put("key", "")
        prefixes = {f"prefix-{index}": txid for index in range(300)}
        client.transact({"key": ""}, conditions=conditions, unchanged_since=prefixes)
    # The replica that has admitted them refuses the reads of the next 300 s.
    path, statuses = f"/v1/tenants/{tenant}/keys/key", []
    for url in cluster.urls:
        try:
            cluster.send_request("GET", path, url=url)
        except urllib.error.HTTPError as error:
            statuses.append(error.status)
    assert set(statuses) == {429}


def test_token_for_all_tenants_adds_no_row_for_a_name_without_keys(cluster, client, tenant):
    client.put("key", "value")
    body = {"all_tenants": True, "scope": "read"}
    token = json.loads(cluster.send_request("POST", "/v1/tokens", body))["token"]
    for name in f"{tenant}-absent", tenant:
        for resource in "keys", "history":
            send_request("GET", f"{cluster.urls[0]}/v1/tenants/{name}/{resource}", token)
    assert wait_for_reads(client, 2)[0] == 2
    rows = client.get_usage("-2h", all_tenants=True).tenants
    assert f"{tenant}-absent" not in [row.tenant for row in rows]


def test_empty_answer_to_a_token_for_all_tenants_is_billed(cluster, client, tenant):
    client.put("key", "value")
    body = {"all_tenants": True, "scope": "read"}
    token = json.loads(cluster.send_request("POST", "/v1/tokens", body))["token"]
    send_request("GET", f"{cluster.urls[0]}/v1/tenants/{tenant}/keys?prefix=absent", token)
    assert wait_for_reads(client, 1) == (1, 0)


def test_period_has_the_hours_that_start_in_it(client):
    usage = client.get_usage("2020-02-01T00:00:00+05:30", "2020-03-01T00:00:00+05:30")
    assert usage.from_time == datetime(2020, 1, 31, 19, tzinfo=UTC)
    assert usage.to_time == datetime(2020, 2, 29, 19, tzinfo=UTC)
    assert (usage.tenants, usage.is_final) == ([], True)
    usage = client.get_usage(to_time=datetime(2020, 3, 1, tzinfo=UTC))
    assert usage.from_time == datetime(2020, 2, 1, tzinfo=UTC)
    with pytest.raises(logkv.InvalidArgumentError, match="whole UTC hours"):
        client.get_usage("2020-02-01T00:10:00Z", "2020-02-01T00:50:00Z")


@pytest.mark.parametrize("query", ["from_time=yesterday", "cursor=1.1.a", "limit=10001", "form=1"])
def test_invalid_parameter_is_refused(cluster, query):
    with pytest.raises(urllib.error.HTTPError, match="400"):
        cluster.send_request("GET", f"/v1/usage?{query}")


def test_tenant_token_cannot_read_usage(cluster, tenant):
    with (
        cluster.create_client(tenant, token=cluster.create_token(tenant, "write")) as client,
        pytest.raises(logkv.PermissionDeniedError),
    ):
        client.get_usage()


def test_every_interface_reports_an_exceeded_quota(cluster, client, tenant):
    def is_refused():
        try:
            client.put("large", bytes(2000))
        except logkv.QuotaExceededError:
            return True
        return False

    client.set_tenant_limits(watch_count=5, storage_bytes=1)
    cluster.run_command(tenant, "tenant", "limits", "--storage-bytes", "1KiB")
    assert client.get_tenant_limits() == logkv.TenantLimits(watch_count=5, storage_bytes=1024)
    wait_until(is_refused, "a put is refused")
    with pytest.raises(urllib.error.HTTPError, match="507"):
        cluster.send_request("PUT", f"/v1/tenants/{tenant}/keys/small", "value")
    with pytest.raises(subprocess.CalledProcessError, match="exit status 10"):
        cluster.run_command(tenant, "put", "small", "value")
    client.delete("large")
    client.put("small", "value")


def is_put_refused(client):
    try:
        client.put("probe", "")
    except logkv.QuotaExceededError:
        return True
    return False


def test_restore_undoes_writes_that_exceeded_the_quota(cluster, client, tenant):
    """Its first transaction has only puts. The second also has the deletes that make them fit."""

    def write_keys(prefix, key_count, value):
        keys = [f"{prefix}{index:03}" for index in range(key_count)]
        if value is None:
            return client.transact(deletes=keys).txid
        return client.transact(dict.fromkeys(keys, value)).txid

    write_keys("deleted", 600, "value")
    txid = write_keys("kept", 10, "value")
    expected = cluster.run_command(tenant, "scan")
    write_keys("deleted", 600, None)
    large_txid = write_keys("imported", 10, bytes(10_000))
    write_keys("kept", 5, "other")
    client.set_tenant_limits(storage_bytes=20_000)
    wait_until(lambda: is_put_refused(client), "a put is refused")
    cluster.run_command(tenant, "restore", "--all-keys", f"--as-of={txid}")
    assert cluster.run_command(tenant, "scan") == expected

    client.set_tenant_limits(storage_bytes=1)
    wait_until(lambda: is_put_refused(client), "a put is refused")
    with pytest.raises(subprocess.CalledProcessError, match="exit status 10"):
        cluster.run_command(tenant, "restore", "--prefix=imported", f"--as-of={large_txid}")


def test_restore_repeats_over_256_mib_of_refused_puts(own_cluster, tenant):
    """They precede the deletes that make them fit."""
    keys = [f"a{index:03}" for index in range(275)]
    with own_cluster.create_client(tenant) as client:
        txid = max(client.put(key, bytes(1_000_000)).txid for key in keys)
        client.transact(deletes=keys)
        for index in range(300):
            client.put(f"z{index:03}", bytes(1_000_000))
        client.set_tenant_limits(storage_bytes=280_000_000)
        wait_until(lambda: is_put_refused(client), "a put is refused")
    own_cluster.run_command(tenant, "restore", "--all-keys", f"--as-of={txid}")
    assert own_cluster.run_command(tenant, "scan", "--keys-only").decode().split() == keys


def test_restore_undoes_overwrites_that_exceeded_the_quota(cluster, client, tenant):
    """Only `d` shrinks enough at first, and then `b`. The puts of `a` and `c` need both."""

    def write_groups(value_byte, **value_sizes):
        for prefix, size_bytes in value_sizes.items():
            keys = [f"{prefix}{index:03}" for index in range(1000)]
            txid = client.transact(dict.fromkeys(keys, value_byte * size_bytes)).txid
        return txid

    txid = write_groups(b"x", a=30, b=40, c=30, d=1)
    expected = cluster.run_command(tenant, "scan")
    write_groups(b"y", a=10, b=200, c=30, d=900)
    client.set_tenant_limits(storage_bytes=120_000)
    wait_until(lambda: is_put_refused(client), "a put is refused")
    cluster.run_command(tenant, "restore", "--all-keys", f"--as-of={txid}")
    assert cluster.run_command(tenant, "scan") == expected


def check_refused_restore(cluster, client, tenant, prefix, txid, storage_bytes):
    """Sets a quota that `tenant` exceeds, and checks that a restore to `txid` changes no key."""
    client.set_tenant_limits(storage_bytes=storage_bytes)
    wait_until(lambda: is_put_refused(client), "a put is refused")
    expected = cluster.run_command(tenant, "scan")
    with pytest.raises(subprocess.CalledProcessError, match="exit status 10"):
        cluster.run_command(tenant, "restore", f"--prefix={prefix}", f"--as-of={txid}")
    assert cluster.run_command(tenant, "scan") == expected


def test_restore_shrinks_no_value_by_less_than_the_excess_of_its_tenant(cluster, client, tenant):
    txid = client.put("key", bytes(2000)).txid
    client.put("key", bytes(10_000))
    check_refused_restore(cluster, client, tenant, "key", txid, storage_bytes=1000)


def test_refused_transaction_of_a_restore_deletes_nothing(cluster, client, tenant):
    txid = client.transact({"config/old": "value", "large": bytes(10_000)}).txid
    client.transact({"config/new": "value"}, deletes=["config/old"])
    check_refused_restore(cluster, client, tenant, "config/", txid, storage_bytes=1000)


@pytest.mark.parametrize("old_value", [b"x", None])
def test_restore_to_a_state_over_the_quota_changes_no_key(cluster, client, tenant, old_value):
    """The quota would admit the transactions of `config/a`, and refuse that of `config/b`."""
    keys = [f"config/a{index:03}" for index in range(1000)]
    if old_value:
        client.transact(dict.fromkeys(keys, old_value))
    txid = client.transact({"config/b": "old", "large": bytes(100_000)}).txid
    client.transact(dict.fromkeys(keys, b"y" * 100))
    client.put("config/b", "new")
    check_refused_restore(cluster, client, tenant, "config/", txid, storage_bytes=100_000)


def test_restore_that_removes_a_ttl_over_the_quota_changes_no_key(cluster, client, tenant):
    txid = client.transact({"config/b": "value", "large": bytes(100_000)}).txid
    client.transact({f"config/a{index:03}": b"y" for index in range(1000)})
    client.put("config/b", "value", ttl=86_400)
    check_refused_restore(cluster, client, tenant, "config/", txid, storage_bytes=100_000)


def test_restore_of_only_deletes_passes_over_the_quota(cluster, client, tenant):
    txid = client.put("large", bytes(10_000)).txid
    client.put("config/new", "value")
    client.set_tenant_limits(storage_bytes=1000)
    wait_until(lambda: is_put_refused(client), "a put is refused")
    cluster.run_command(tenant, "restore", "--prefix=config/", f"--as-of={txid}")
    assert not cluster.run_command(tenant, "scan", "--prefix=config/")


def test_restore_overwrites_no_key_of_a_tenant_that_stays_over_its_quota(cluster, client, tenant):
    txid = client.put("key", bytes(10_000)).txid
    client.put("key", b"x" * 10_000)
    check_refused_restore(cluster, client, tenant, "key", txid, storage_bytes=1000)
