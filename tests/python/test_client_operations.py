"""Each operation of the Python client, on a healthy cluster."""

import asyncio
import gc
import pickle
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import pytest

import logkv
from cluster import TIMEOUT_S, get_router, read_items, wait_until
from logkv import Change, Difference, Entry


def test_get_returns_each_version(client):
    first = client.put("key", "é")
    second = client.put("key", b"")
    third = client.delete("key")
    assert client.get("key", as_of=0) is None
    assert client.get("key", as_of=first.txid) == Entry("key", "é".encode(), first.txid)
    assert client.get("key", as_of=second.txid) == Entry("key", b"", second.txid)
    assert client.get("key", as_of=third.txid) is None
    assert client.get("key") is None


def test_each_form_of_a_time_selects_a_version(client):
    first = client.put("key", "old")
    client.put("key", "new")
    for time in (first.commit_time, first.commit_time.astimezone(), first.commit_time.isoformat()):
        assert client.get("key", as_of=time).value == b"old"
    for time in ("-24h", timedelta(days=-1)):
        assert client.get("key", as_of=time) is None
    assert abs(datetime.now(UTC) - first.commit_time) < timedelta(minutes=5)


def test_transaction_applies_only_if_every_condition_holds(client):
    created = client.put("a", "1", if_txid=0)
    for write in (
        lambda: client.put("a", "2", if_txid=0),
        lambda: client.delete("a", if_txid=0),
        lambda: client.transact({"b": "2"}, conditions={"a": created.txid, "b": created.txid}),
    ):
        with pytest.raises(logkv.ConditionFailedError):
            write()
    moved = client.transact({"b": "1"}, ["a"], conditions={"a": created.txid, "b": 0})
    assert list(client.scan()) == [Entry("b", b"1", moved.txid)]


def test_threads_share_a_client_without_losing_updates(client):
    def increment_counter(_):
        while True:
            entry = client.get("counter")
            try:
                return client.put("counter", str(int(entry.value) + 1), if_txid=entry.txid)
            except logkv.ConditionFailedError:
                continue

    client.put("counter", "0")
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(increment_counter, range(20)))
    assert client.get("counter").value == b"20"


def test_batches_span_several_groups_and_messages(client):
    values = {f"small/{index}": str(index).encode() for index in range(2500)}
    values |= {f"large/{index}": bytes([index]) * (1 << 20) for index in range(10)}
    commits = client.put_many(values)
    expected = {key: Entry(key, value, commits[key].txid) for key, value in values.items()}
    assert client.get_many(["absent", *values]) == expected
    assert client.get_many(values, as_of=0) == client.get_many([]) == client.put_many({}) == {}


def test_put_many_reports_the_outcome_of_each_key(client):
    with pytest.raises(logkv.PartialWriteError) as caught:
        client.put_many({"valid": "1", "k" * 1025: "2"})
    assert caught.value.commits["valid"].txid == client.get("valid").txid
    assert [type(error) for error in caught.value.errors.values()] == [logkv.TooLargeError]


def test_scan_reads_one_snapshot_while_keys_change(client):
    keys = [f"a/{index:02}" for index in range(25)]
    commit = client.transact(dict.fromkeys([*keys, "b/1/x", "c"], "old"))
    scan = client.scan("a/", page_size=4)
    client.transact({keys[20]: "new", "a/99": "new"}, [keys[21]])
    assert list(scan) == [Entry(key, b"old", commit.txid) for key in keys]
    assert scan.is_finished
    remainder = client.scan(
        "a/", as_of=scan.txid, start_after=keys[22], keys_only=True, page_size=1
    )
    assert list(remainder) == [Entry(key, b"", commit.txid) for key in keys[23:]]
    latest = client.scan(start_after=keys[2], end_before=keys[9], reverse=True, page_size=4)
    assert [entry.key for entry in latest] == keys[8:2:-1]
    assert list(client.list_prefixes()) == ["a/", "b/"]


def test_diff_has_both_versions(client):
    old = client.transact({"changed": "1", "removed": "", "same": "1"}).txid
    new = client.transact({"added": "2", "changed": "2"}, ["removed"]).txid
    client.put("later", "3")
    assert list(client.diff(old=old, new=new, page_size=1)) == [
        Difference("added", None, Entry("added", b"2", new)),
        Difference("changed", Entry("changed", b"1", old), Entry("changed", b"2", new)),
        Difference("removed", Entry("removed", b"", old), None),
    ]


def test_history_selects_keys_and_a_range(client):
    txids = [client.transact({"a": "", "ab": "1", "b": "1"}).txid, client.delete("a").txid]
    by_key = list(client.history(key="a"))
    assert [each.changes for each in by_key] == [[Change("a", b"")], [Change("a", None)]]
    assert [each.request_id.version for each in by_key] == [7, 7]
    [first] = client.history("a", through=txids[0])
    assert [change.key for change in first.changes] == ["a", "ab"]
    assert [each.txid for each in client.history(after=txids[0])] == txids[1:]
    assert list(client.history(after=txids[1], through=txids[1])) == []


def test_watch_has_started_when_it_is_returned(client):
    client.put("a/before", "0")
    with client.watch("a/") as watch:
        txids = [client.put(key, "1").txid for key in ("a/1", "b/1", "a/2")]
        assert [each.txid for each in read_items(watch, 2)] == [txids[0], txids[2]]
        assert watch.txid >= txids[2]
        assert watch.read_batch(timeout=0.01) == []
    assert list(watch) == []


def test_closing_a_watch_ends_a_blocked_iteration(client):
    watch = client.watch()
    threading.Timer(0.2, watch.close).start()
    assert list(watch) == []


def test_closing_the_client_fails_its_streams_and_calls(client):
    watch = client.watch()
    threading.Timer(0.2, client.close).start()
    for call in (lambda: list(watch), lambda: next(watch), lambda: client.put("key", "value")):
        with pytest.raises(logkv.ClientClosedError):
            call()


def test_dropped_watch_is_closed_on_the_node(cluster, client):
    cluster.send_request("PUT", f"/v1/tenants/{client.tenant}/limits", {"watch_count": 1})
    for _ in range(3):
        watch = client.watch()
        watch.read_batch(timeout=0.01)
        del watch
        gc.collect()


def test_snapshot_then_follow_misses_and_repeats_nothing(cluster, tenant):
    async def run_test():
        async with cluster.create_client(tenant, logkv.AsyncClient) as client:
            keys = [f"key/{index}" for index in range(300)]

            async def write_keys(keys):
                for key in keys:
                    await client.put(key, key)

            await write_keys(keys[:10])
            writers = asyncio.gather(*(write_keys(keys[10 + offset :: 5]) for offset in range(5)))
            entries, watch = await client.snapshot_then_follow("key/")
            received = list(entries)
            async with asyncio.timeout(TIMEOUT_S), watch:
                while len(received) < len(keys):
                    received += [change.key for change in (await anext(watch)).changes]
            await writers
            assert sorted(received) == sorted(keys)

    asyncio.run(run_test())


def test_cancelled_read_loses_no_transaction(cluster, tenant):
    async def run_test():
        async with cluster.create_client(tenant, logkv.AsyncClient) as client:
            watch = await client.watch()
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(anext(watch), 0.05)
            commit = await client.put("key", "value")
            assert (await asyncio.wait_for(anext(watch), TIMEOUT_S)).txid == commit.txid

    asyncio.run(run_test())


def test_node_errors_have_their_class_and_details(client):
    commit = client.put("key", "value")
    for read in (client.get, client.scan, lambda key, as_of: client.watch(key, after=as_of)):
        with pytest.raises(logkv.FutureTxidError) as caught:
            read("key", as_of=1 << 50)
        assert pickle.loads(pickle.dumps(caught.value)).committed_txid >= commit.txid
    with pytest.raises(logkv.InvalidArgumentError, match="UUIDv7"):
        client.put("key", "value", request_id=uuid.uuid4())
    with pytest.raises(logkv.InvalidArgumentError, match="Upper"):
        client.with_tenant("Upper").get("key")
    for size_bytes in ((1 << 20) + 1, 9 << 20):
        with pytest.raises(logkv.TooLargeError):
            client.put("key", bytes(size_bytes))
    assert client.get("key").txid == commit.txid


def test_token_limits_the_client(cluster, client):
    client.put("public/key", "value")
    token = cluster.create_token(client.tenant, "read", "public/")
    with cluster.create_client(client.tenant, token=token) as reader:
        entries, watch = reader.snapshot_then_follow("public/")
        assert list(entries) == ["public/key"]
        for call in (reader.scan, reader.watch, lambda: reader.put("public/key", "other")):
            with pytest.raises(logkv.PermissionDeniedError):
                call()
        cluster.send_request("POST", "/v1/tokens/revoke", {"token": token})
        with pytest.raises(logkv.UnauthenticatedError) as caught:
            read_items(watch, 1)
        assert caught.value.resume_txid == watch.txid


def test_wrong_token_is_refused_on_every_call(cluster, tenant):
    with cluster.create_client(tenant, token="wrong") as client:
        for call in (lambda: client.put("key", "value"), lambda: client.get("key"), client.watch):
            with pytest.raises(logkv.UnauthenticatedError):
                call()


def test_idle_connection_closes_and_an_unread_watch_continues(client, monkeypatch):
    monkeypatch.setattr("logkv._connection._IDLE_TIMEOUT_S", 0.3)
    watch = client.watch()
    connections = list(get_router(client)._connections.values())
    wait_until(lambda: all(each.task.done() for each in connections), "the connections close")
    commit = client.put("key", "value")
    assert [each.txid for each in read_items(watch, 1)] == [commit.txid]


def test_watch_beyond_the_limit_of_a_connection_names_the_remedy(cluster, tenant):
    options = {"endpoint": cluster.urls[0], "is_direct": True, "timeout": 3}
    with cluster.create_client(tenant, **options) as client:
        watches = []
        with pytest.raises(logkv.ThrottledError, match=r"too many open watches.*common prefix"):
            watches.extend(client.watch() for _ in range(5000))
        commit = client.put("key", "value")
        assert read_items(watches[-1], 1)[0].txid == commit.txid
        watches.pop().close()
        client.watch()
