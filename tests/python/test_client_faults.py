"""The Python client while nodes fail."""

import contextlib
import itertools
import os
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import logkv
from cluster import get_router, read_items, wait_until
from logkv._routing import Router

WRITES_PER_PHASE = 40


@contextlib.contextmanager
def check_continuous_writes(cluster, tenant):
    """Writes and watches during the block. Each write must then be delivered exactly once."""
    txids_by_key, key_indexes, should_stop = {}, itertools.count(), threading.Event()

    def write_keys():
        while not should_stop.is_set():
            key = str(next(key_indexes))
            txids_by_key[key] = client.put(key, key).txid
            assert client.get(key) == logkv.Entry(key, key.encode(), txids_by_key[key])

    def wait_for_progress():
        expected_count = len(transactions) + WRITES_PER_PHASE
        transactions.extend(read_items(watch, expected_count - len(transactions)))

    with cluster.create_client(tenant, timeout=60) as client, ThreadPoolExecutor() as executor:
        watch, transactions = client.watch(), []
        writers = [executor.submit(write_keys) for _ in range(4)]
        try:
            wait_for_progress()
            yield wait_for_progress
        finally:
            should_stop.set()
            for writer in writers:
                writer.result()
        transactions += read_items(watch, len(txids_by_key) - len(transactions))
        expected = sorted((txid, key) for key, txid in txids_by_key.items())
        for received in (transactions, client.history()):
            assert [(each.txid, each.changes[0].key) for each in received] == expected


def wait_for_topology(client):
    wait_until(lambda: len(get_router(client)._table.urls) > 1, "the topology is loaded")


def test_killing_each_node_loses_and_repeats_nothing(own_cluster, tenant):
    with check_continuous_writes(own_cluster, tenant) as wait_for_progress:
        for index in range(len(own_cluster.urls)):
            own_cluster.kill_node(index)
            wait_for_progress()


def test_requests_and_watches_leave_a_paused_node(own_cluster, tenant):
    with check_continuous_writes(own_cluster, tenant) as wait_for_progress:
        for index in range(len(own_cluster.urls)):
            with own_cluster.pause_node(index):
                wait_for_progress()


def test_sequencer_handoff_and_crash_lose_and_repeat_nothing(own_cluster, tenant):
    with check_continuous_writes(own_cluster, tenant) as wait_for_progress:
        own_cluster.run_command(tenant, "handoff")
        wait_for_progress()
        for sequencer in own_cluster.read_description()["sequencers"]:
            os.kill(sequencer["pid"], signal.SIGKILL)
        wait_for_progress()


def test_watch_alone_leaves_a_paused_node(own_cluster, tenant):
    with own_cluster.create_client(tenant, endpoint=own_cluster.urls[0]) as client:
        watch = client.watch()
        wait_for_topology(client)
        with own_cluster.pause_node(0):
            path = f"/v1/tenants/{tenant}/keys/key"
            own_cluster.send_request("PUT", path, "value", own_cluster.urls[1])
            assert read_items(watch, 1)[0].changes[0].key == "key"


def test_one_endpoint_is_enough_for_failover(own_cluster, tenant):
    with own_cluster.create_client(tenant, endpoint=own_cluster.urls[0]) as client:
        commit = client.put("key", "value")
        wait_for_topology(client)
        with own_cluster.pause_node(0):
            assert client.get("key").txid == commit.txid


def test_history_and_scan_continue_after_their_node_restarts(own_cluster, tenant):
    options = {"endpoint": own_cluster.urls[0], "is_direct": True, "timeout": 60}
    with own_cluster.create_client(tenant, **options) as client:
        # Larger than the flow control windows, so that the replay is incomplete at the kill.
        commits = client.put_many({f"{index:03}": os.urandom(256 << 10) for index in range(160)})
        history, scan = client.history(), client.scan()
        first_txid = next(history).txid
        client.put("later", "value")
        own_cluster.kill_node(0)
        expected_txids = sorted(commit.txid for commit in commits.values())
        assert [first_txid, *(each.txid for each in history)] == expected_txids
        assert [entry.key for entry in scan] == list(commits)


def test_write_in_flight_at_a_crash_is_applied_once(own_cluster, tenant):
    options = {"endpoint": own_cluster.urls[0], "is_direct": True, "timeout": 60}
    with own_cluster.create_client(tenant, **options) as client:
        client.get("key")
        with own_cluster.delay_commits(1000):
            threading.Timer(0.4, own_cluster.kill_node, [0]).start()
            commit = client.put("key", "value", if_txid=0)
        assert [each.txid for each in client.history()] == [commit.txid]


def test_timed_out_write_is_unknown_and_can_be_repeated(own_cluster, tenant):
    with (
        own_cluster.create_client(tenant) as client,
        own_cluster.create_client(tenant, timeout=1) as short_timeout_client,
    ):
        client.get("key")
        short_timeout_client.get("key")
        with own_cluster.delay_commits(2000), pytest.raises(logkv.OutcomeUnknownError) as caught:
            short_timeout_client.put("key", "value")
        wait_until(lambda: client.get("key"), "the first attempt is committed")
        commit = client.put("key", "value", request_id=caught.value.request_id)
        [transaction] = client.history()
        assert (transaction.txid, transaction.request_id) == (commit.txid, caught.value.request_id)


def test_write_that_was_never_sent_is_unavailable(tenant):
    with socket.socket() as refusing_socket:
        refusing_socket.bind(("127.0.0.1", 0))
        endpoint = f"127.0.0.1:{refusing_socket.getsockname()[1]}"
        with logkv.Client(endpoint, "token", tenant=tenant, timeout=0.3) as client:
            for call in (lambda: client.put("key", "value"), client.watch, client.history):
                with pytest.raises(logkv.UnavailableError, match=endpoint):
                    call()


@pytest.mark.parametrize("offset_s", [-3600, 3600])
def test_write_succeeds_after_the_local_clock_has_drifted(cluster, tenant, monkeypatch, offset_s):
    with cluster.create_client(tenant, endpoint=cluster.urls[0], is_direct=True) as client:
        client.get("key")
        get_monotonic_ns = time.monotonic_ns
        monkeypatch.setattr(time, "monotonic_ns", lambda: get_monotonic_ns() + offset_s * 10**9)
        commit = client.put("key", "value")
        assert [each.txid for each in client.history()] == [commit.txid]


def test_throttled_writes_are_retried(cluster, client):
    cluster.send_request("PUT", f"/v1/tenants/{client.tenant}/limits", {"writes_per_s": 20})
    commits = client.put_many({str(index): "value" for index in range(60)})
    assert len(commits) == len(list(client.history())) == 60


def test_read_below_the_retention_floor_is_refused(own_cluster, tenant):
    with own_cluster.create_client(tenant) as client:
        first = client.put("key", "old")
        second = client.put("key", "new")
        body = {"retention_ms": 2000, "destroy_history": True}
        own_cluster.send_request("PUT", "/v1/retention", body)

        def get_refusal():
            try:
                client.watch(after=first.txid).close()
            except logkv.HistoryExpiredError as error:
                return error

        assert wait_until(get_refusal, "the floor advances").retention_floor_txid >= second.txid
        assert client.get("key").txid == second.txid


def test_refused_token_is_reported_while_the_endpoint_is_down(own_cluster, tenant):
    seed, *other_urls = own_cluster.urls
    options = {"endpoint": seed, "token": own_cluster.create_token(tenant, "read")}
    with (
        own_cluster.create_client(tenant, endpoint=other_urls) as admin_client,
        own_cluster.create_client(tenant, **options) as client,
    ):
        watch = client.watch()
        wait_for_topology(client)
        with own_cluster.pause_node(0):
            admin_client.revoke_tenant_tokens()

            def write_and_read():
                # A node ends a watch before its next message.
                admin_client.put("key", "")
                watch.read_batch(timeout=1)

            with pytest.raises(logkv.UnauthenticatedError):
                wait_until(write_and_read, "the watch ends")

            def is_refused():
                try:
                    client.get("key")
                except logkv.UnauthenticatedError:
                    return True

            wait_until(is_refused, "the revocation reaches the node")
            # The first refusal may have ended an open connection. This one is that of a new one.
            wait_until(is_refused, "a new connection is refused")


def test_node_that_refuses_the_token_does_not_count_as_failed(cluster, tenant, monkeypatch):
    connections, create_connection = [], Router._create_connection

    def record_connection(router, url):
        connection = create_connection(router, url)
        # The clients of other tests may still probe their nodes.
        if router.config.token == "not-a-token":
            connections.append(connection)
        return connection

    monkeypatch.setattr(Router, "_create_connection", record_connection)
    with cluster.create_client(tenant, endpoint=cluster.urls[0], token="not-a-token") as client:
        with pytest.raises(logkv.UnauthenticatedError):
            client.get("key")
        router = get_router(client)
        [connection] = connections
        wait_until(connection.task.done, "the connection has ended")
        time.sleep(0.2)  # The probes of a failed node would replace the connection meanwhile.
        assert connections == [connection]
        assert not router._unavailable_urls
