"""The feed of all tenants, through Python, HTTP and the command line, and its Parquet example."""

import contextlib
import json
import random
import re
import subprocess
import sys
import threading
import urllib.error
import urllib.request
from datetime import timedelta
from uuid import UUID

import duckdb
import pytest

import logkv
from cluster import (
    BINARY,
    REPOSITORY,
    TIMEOUT_S,
    read_items,
    run_process,
    start_cluster,
    wait_until,
)


def open_events(cluster, query, token=None, headers=()):
    headers = {"Authorization": f"Bearer {token or cluster.admin_token}", **dict(headers)}
    request = urllib.request.Request(f"{cluster.urls[0]}/v1/changes?{query}", headers=headers)
    return urllib.request.urlopen(request, timeout=TIMEOUT_S)


def read_events(cluster, query, **options):
    with open_events(cluster, query, **options) as response:
        events = re.findall(r"event: (.*)\ndata: (.*)\nid: (\d+)\n\n", response.read().decode())
    return [(name, json.loads(data), int(txid)) for name, data, txid in events]


def describe_transactions(transactions):
    return [(each.txid, each.tenant, each.changes) for each in transactions]


def sum_metric(cluster, name):
    texts = [cluster.send_request("GET", "/metrics", url=url) for url in cluster.urls]
    lines = [line for text in texts for line in text.splitlines() if line.startswith(name)]
    return sum(float(line.split()[-1]) for line in lines)


def create_reader_token(cluster, **fields):
    body = {"all_tenants": True, "scope": "read", **fields}
    return json.loads(cluster.send_request("POST", "/v1/tokens", body))


def test_partitions_divide_new_tenants_and_share_each_download(own_cluster):
    with own_cluster.create_client("unused") as client:
        feeds = [client.changes(f"{index}/8") for index in range(8)]
        expected = []
        for index in range(80):
            tenant, value = f"new-{index % 40}", bytes([index]) * 200_000
            txid = client.with_tenant(tenant).transact({"a": value}, ["b"]).txid
            expected.append((txid, tenant, [logkv.Change("a", value), logkv.Change("b", None)]))
        partitions = [[] for _ in feeds]
        for feed, transactions in zip(feeds, partitions, strict=True):
            while feed.txid < txid:
                transactions += describe_transactions(feed.read_batch(timeout=TIMEOUT_S))
            assert transactions == sorted(transactions)
        assert sorted(each for partition in partitions for each in partition) == expected
        assert sum(len({each[1] for each in partition}) for partition in partitions) == 40
    segment_count = len(list((own_cluster.path.parent / "bucket").rglob("log/*/*")))
    download_count = sum_metric(own_cluster, 'logkv_fetched_segments_total{lane="recent_feeds"')
    assert 80 <= download_count < 2 * segment_count


def test_any_txid_of_any_epoch_is_a_start_and_an_end(own_cluster):
    with own_cluster.create_client("acme") as client:
        txids = []
        for _ in range(3):
            txids += [client.put("single", "value").txid for _ in range(70)]
            txids += sorted(
                each.txid for each in client.put_many(dict.fromkeys("abc", "")).values()
            )
            own_cluster.run_command("acme", "handoff")
        # Each start precedes all that were read before it, so that a node must search for it.
        for index in reversed(range(0, len(txids) - 5, 4)):
            feed = client.changes(after=txids[index], through=txids[index + 3])
            assert [each.txid for each in feed] == txids[index + 1 : index + 4]
        assert [each.txid for each in client.changes(through="-0s")] == txids


def test_deleted_and_expired_history_is_replaced_by_notices(own_cluster):
    with own_cluster.create_client("deleted") as deleted:
        short, kept = deleted.with_tenant("short"), deleted.with_tenant("kept")
        own_cluster.create_token("kept", "read")
        deleted.put("secret", "1")
        expired_txid, kept_txid = short.put("secret", "2").txid, kept.put("key", "3").txid
        deletion_txid = deleted.delete_tenant(destroy_history=True).txid
        new_txid = deleted.put("key", "4").txid
        short.set_tenant_retention(timedelta(seconds=1), destroy_history=True)
        own_cluster.wait_for_floor("short", expired_txid)
        events = list(deleted.changes(through=new_txid))
    assert describe_transactions(events) == [
        (expired_txid, "short", []),
        (kept_txid, "kept", [logkv.Change("key", b"3")]),
        (deletion_txid, "deleted", []),
        (new_txid, "deleted", [logkv.Change("key", b"4")]),
    ]
    flags = [(each.is_expired, each.is_tenant_deletion) for each in events]
    assert flags == [(True, False), (False, False), (False, True), (False, False)]
    assert (events[0].writer, events[0].request_id) == ("", UUID(int=0))
    lines = own_cluster.run_command("", "changes", "--through", str(new_txid)).decode().splitlines()
    assert [line.split("\t")[2:] for line in lines] == [
        ["short", "expired"],
        ["kept", "put", "key", "3"],
        ["deleted", "delete-tenant"],
        ["deleted", "put", "key", "4"],
    ]
    output = own_cluster.run_command("", "changes", "--through", str(new_txid), "--json")
    objects = [json.loads(line) for line in output.splitlines()]
    assert objects[0]["is_expired"]
    assert objects[2]["is_tenant_deletion"]
    http_events = read_events(own_cluster, f"through={new_txid}")
    assert [data for name, data, _ in http_events if name != "progress"] == objects
    assert http_events[-1] == ("end", {"through_txid": new_txid}, new_txid)
    headers = {"Last-Event-ID": str(deletion_txid)}
    http_events = read_events(own_cluster, f"after=0&through={new_txid}", headers=headers)
    assert [txid for name, _, txid in http_events if name == "transaction"] == [new_txid]


def test_start_below_the_floor_is_refused_and_the_floor_is_a_start(tmp_path):
    with (
        start_cluster(tmp_path / "cluster", "--retention", "1s") as cluster,
        cluster.create_client("acme") as client,
    ):
        txid = client.put("key", "old").txid
        assert len(list(client.changes(after=txid - 1, through=txid))) == 1
        cluster.wait_for_floor("acme", txid)
        with pytest.raises(logkv.HistoryExpiredError) as refusal:
            client.changes(after=txid - 1)
        assert refusal.value.retention_floor_txid >= txid
        with client.changes(after=refusal.value.retention_floor_txid) as feed:
            txid = client.put("key", "new").txid
            assert [each.txid for each in read_items(feed, 1)] == [txid]


def test_lost_segment_ends_the_feed_with_its_name(own_cluster):
    with own_cluster.create_client("acme") as client:
        txids = [client.put("key", f"value-{index}").txid for index in range(3)]
        paths = (own_cluster.path.parent / "bucket").rglob("log/*/*")
        [path] = [path for path in paths if b"value-1" in path.read_bytes()]
        path.write_bytes(path.read_bytes().replace(b"value-1", b"value-x"))
        feed = client.changes(after=0)
        assert next(feed).txid == txids[0]
        with pytest.raises(logkv.DataCorruptError, match=path.name[:12]) as failure:
            next(feed)
        assert failure.value.resume_txid == txids[0]


def test_start_before_an_unreadable_header_names_no_intact_segment(own_cluster):
    with own_cluster.create_client("acme") as client:
        txids = [client.put("key", f"value-{index}").txid for index in range(6)]
        paths, names = list((own_cluster.path.parent / "bucket").rglob("log/*/*")), []
        for index in (1, 4):
            [path] = [path for path in paths if b"value-%d" % index in path.read_bytes()]
            path.write_bytes(bytes(path.stat().st_size))
            names.append(path.name[:12])
        # The search probes other segments for each length of the log.
        for _ in range(24):
            client.put("key", "")
            for after in (txids[0], txids[3]):
                with pytest.raises(logkv.DataCorruptError, match="|".join(names)):
                    next(client.changes(after=after))


@pytest.mark.parametrize(
    ("query", "status", "text"),
    [
        ("partition=8/8", 400, 'partition is \\"8/8\\"'),
        ("partition=0/257", 400, "from 1 to 256"),
        ("partition=3", 400, "INDEX/COUNT"),
        ("partition=", 400, "partition is empty"),
        ("after=1&through=0", 400, "after 1 is above through 0"),
        ("after=9000000000000000", 416, "future_txid"),
        ("through=9000000000000000", 416, "future_txid"),
        ("prefix=a", 400, "is unknown"),
    ],
)
def test_bad_request_names_its_cause(cluster, client, query, status, text):
    client.put("key", "")
    with pytest.raises(urllib.error.HTTPError) as refusal:
        open_events(cluster, query)
    assert (refusal.value.status, text in refusal.value.read().decode()) == (status, True)


def test_only_a_token_for_all_keys_opens_a_feed_and_its_revocation_ends_it(cluster, tenant):
    prefixed_token = create_reader_token(cluster, prefix="a/")["token"]
    for token in (cluster.create_token(tenant, "write"), prefixed_token):
        with (
            cluster.create_client(tenant, token=token) as client,
            pytest.raises(logkv.PermissionDeniedError, match="all tenants"),
        ):
            client.changes()
    reader = create_reader_token(cluster)
    with cluster.create_client(tenant, token=reader["token"]) as client:
        feed = client.changes()
        cluster.run_command(tenant, "token", "revoke", reader["token_id"])
        with pytest.raises(logkv.UnauthenticatedError):
            list(feed)


def test_node_limits_its_feeds_and_bills_their_transactions(own_cluster):
    with own_cluster.create_client("acme") as client:
        txid = client.put("key", "value").txid
        assert len(list(client.changes(through=txid))) == 1
        wait_until(
            lambda: [row.watch_event_count for row in client.get_usage().tenants] == [1],
            "the transaction is billed",
        )
    with contextlib.ExitStack() as stack:
        for index in range(256):
            stack.enter_context(open_events(own_cluster, f"partition={index}/256"))
        with pytest.raises(urllib.error.HTTPError) as refusal:
            open_events(own_cluster, "")
        assert refusal.value.status == 429
    wait_until(lambda: sum_metric(own_cluster, "logkv_change_feeds") == 0, "the feeds have ended")


def test_command_follows_the_feed_across_the_loss_of_every_node(own_cluster):
    command, environment = [BINARY, "changes", "--json"], own_cluster.get_environment("acme")
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with (
        own_cluster.create_client("acme") as client,
        client.changes() as feed,
        run_process([*command, "--after", "0"], env=environment, **pipes) as process,
    ):
        for index in range(len(own_cluster.urls)):
            own_cluster.kill_node(index)
            txid = client.put("key", str(index)).txid
            assert json.loads(process.stdout.readline())["txid"] == txid
            assert [each.txid for each in read_items(feed, 1)] == [txid]


def test_killed_parquet_sinks_lose_and_repeat_no_row(own_cluster, tmp_path):
    directory, expected, stop = tmp_path / "changes", [], threading.Event()
    environment = own_cluster.get_environment("unused")
    environment["LOGKV_TOKEN"] = create_reader_token(own_cluster)["token"]

    def create_command(partition):
        script = REPOSITORY / "examples/parquet_sink.py"
        return [sys.executable, script, directory, "--partition", partition, "--interval", "0.01"]

    def start_sink(partition):
        return run_process(create_command(partition), env=environment, stdout=subprocess.PIPE)

    def write_rows(client):
        while not stop.is_set():
            tenant, value = f"tenant-{len(expected) % 7}", b"\xff%d" % len(expected)
            txid = client.with_tenant(tenant).transact({"a": value}, ["b"]).txid
            expected.extend(
                [(txid, tenant, "put", "a", value), (txid, tenant, "delete", "b", None)]
            )

    def read_rows(query="SELECT txid, tenant, op, key, value FROM changes ORDER BY txid, key"):
        return duckdb.sql(f"WITH changes AS (FROM '{directory}/*.parquet') {query}").fetchall()

    generator = random.Random(1)
    with own_cluster.create_client("tenant-0") as client:
        writer = threading.Thread(target=write_rows, args=[client])
        writer.start()
        try:
            for _ in range(5):
                with start_sink("0/2") as first, start_sink("1/2") as second:
                    for sink in (first, second):
                        assert all(sink.stdout.readline() for _ in range(generator.randint(2, 6)))
                        stop.wait(generator.uniform(0, 0.05))
                        sink.kill()
        finally:
            stop.set()
            writer.join()
        with start_sink("0/2"), start_sink("1/2"):
            wait_until(lambda: len(read_rows()) >= len(expected), "the files have every write")
            deletion_txid = client.delete_tenant(destroy_history=True).txid
            expected.append((deletion_txid, "tenant-0", "delete-tenant", None, None))
            wait_until(lambda: len(read_rows()) >= len(expected), "the files have the deletion")
    assert read_rows() == expected
    document = (REPOSITORY / "docs/changes.md").read_text()
    state_query = re.search(r"CREATE VIEW state AS\n(.*?);", document, re.DOTALL)[1]
    state = {row[1]: row[4] for row in expected if row[2] == "put" and row[1] != "tenant-0"}
    assert sorted(read_rows(state_query)) == sorted((name, "a", state[name]) for name in state)
    result = subprocess.run(create_command("0/3"), env=environment, capture_output=True, text=True)
    assert (result.returncode, "with count 3" in result.stderr) == (1, True)


def test_feed_crosses_both_kinds_of_log(tmp_path):
    with (
        start_cluster(tmp_path / "cluster", "--fast-log") as cluster,
        cluster.create_client("acme") as client,
        client.changes() as feed,
    ):
        txids = []
        for command in (["handoff"], ["fast-log", "disable"], ["handoff"]):
            txids += [client.put("key", "value").txid for _ in range(30)]
            cluster.run_command("acme", *command)
        assert [each.txid for each in read_items(feed, len(txids))] == txids
        for index in reversed(range(0, len(txids), 7)):
            replay = client.changes(after=txids[index], through=txids[-1])
            assert [each.txid for each in replay] == txids[index + 1 :]
