"""The fault scenarios that the Rust, Python and TypeScript clients must all pass."""

import contextlib
import itertools
import json
import os
import signal
import socket
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from client_drivers import DRIVER_CLASSES, Item, Settings, expect_error
from cluster import start_cluster, wait_until
from regions import SECRET, Region
from restores import clone_directory

WRITES_PER_PHASE = 20
WRITER_COUNT = 3


@pytest.fixture(params=DRIVER_CLASSES)
def driver_class(request):
    return request.param


@pytest.fixture
def create_driver(driver_class, tenant):
    with contextlib.ExitStack() as stack:

        def create_driver(cluster, **options):
            options = {"endpoints": cluster.urls, "token": cluster.admin_token, **options}
            return stack.enter_context(driver_class(Settings(tenant=tenant, **options)))

        yield create_driver


@contextlib.contextmanager
def check_continuous_adds(driver):
    """Adds and watches during the block. Each add must be applied and delivered exactly once."""
    results, should_stop = [], threading.Event()
    watch, events = driver.open_stream("watch"), []

    def run_writer():
        while not should_stop.is_set():
            results.append(result := driver.increment_value("count"))
            assert int(driver.get_value("count")) >= result

    def wait_for_progress():
        expected_count = len(results) + WRITES_PER_PHASE

        def has_progress():
            for writer in filter(lambda writer: writer.done(), writers):
                writer.result()
            return len(results) >= expected_count

        wait_until(has_progress, "the writers make progress")
        events.extend(itertools.islice(watch, expected_count - len(events)))

    with ThreadPoolExecutor() as executor:
        writers = [executor.submit(run_writer) for _ in range(WRITER_COUNT)]
        try:
            wait_for_progress()
            yield wait_for_progress
        finally:
            should_stop.set()
        for writer in writers:
            writer.result()
    assert sorted(results) == list(range(1, len(results) + 1))
    history = list(driver.open_stream("history"))
    driver.put_value("end", "")
    events.extend(itertools.takewhile(lambda event: event.key != "end", watch))
    assert len(history) == len(results)
    assert events == history


def count_watches_by_url(cluster, url=None):
    nodes = json.loads(cluster.send_request("GET", "/v1/status", url=url))["nodes"]
    return +Counter({node["url"]: node["watch_count"] for node in nodes})


def start_watch(driver):
    """Returns a watch that has delivered every transaction so far."""
    txid = driver.put_value("start", "")
    watch = driver.open_stream("watch", after=txid - 1)
    assert next(watch) == Item(txid, "start")
    return watch


@pytest.mark.parametrize("signal_name", ["SIGKILL", "SIGTERM"])
def test_each_node_stops(own_cluster, create_driver, signal_name):
    with check_continuous_adds(create_driver(own_cluster)) as wait_for_progress:
        for index in range(len(own_cluster.urls)):
            os.kill(own_cluster.get_node_pid(index), getattr(signal, signal_name))
            wait_for_progress()


def test_each_node_pauses(own_cluster, create_driver):
    with check_continuous_adds(create_driver(own_cluster)) as wait_for_progress:
        for index in range(len(own_cluster.urls)):
            with own_cluster.pause_node(index):
                wait_for_progress()


def test_sequencers_hand_off_and_then_every_process_crashes(own_cluster, create_driver, tenant):
    with check_continuous_adds(create_driver(own_cluster)) as wait_for_progress:
        own_cluster.run_command(tenant, "handoff")
        wait_for_progress()
        description = own_cluster.read_description()
        for process in description["sequencers"] + description["compute_nodes"]:
            os.kill(process["pid"], signal.SIGKILL)
        wait_for_progress()


def test_copy_is_promoted(driver_class, tmp_path):
    with contextlib.ExitStack() as stack:
        source, copy = (Region(stack, tmp_path / name) for name in ("source", "copy"))
        source.start_cluster()
        source.create_client().put("key", "")
        source.start_follower(copy)
        copy.start_cluster()
        driver = stack.enter_context(driver_class(Settings([source.url, copy.url], SECRET, "shop")))
        with check_continuous_adds(driver) as wait_for_progress:
            assert source.promote_copy(copy)["is_source_fenced"]
            wait_for_progress()


def test_write_in_flight_at_a_crash_is_applied_once(own_cluster, create_driver):
    driver = create_driver(own_cluster, endpoints=own_cluster.urls[:1], is_direct=True)
    driver.get_value("count")
    with own_cluster.delay_commits(1500):
        threading.Timer(0.7, own_cluster.kill_node, [0]).start()
        assert driver.increment_value("count") == 1
    assert driver.increment_value("count") == 2


def test_timed_out_write_is_unknown_and_can_be_repeated(own_cluster, create_driver):
    driver, brief_driver = create_driver(own_cluster), create_driver(own_cluster, timeout_s=2)
    with own_cluster.delay_commits(4000), expect_error("outcome_unknown") as failure:
        brief_driver.put_value("key", "value")
    wait_until(lambda: driver.get_value("key"), "the first attempt is committed")
    txid = driver.put_value("key", "value", failure.value.request_id)
    assert list(driver.open_stream("history")) == [Item(txid, "key")]


@pytest.mark.parametrize("is_listening", [False, True])
def test_unsent_write_is_unknown_only_if_it_may_be_a_repeat(driver_class, tenant, is_listening):
    with socket.socket() as endpoint:
        endpoint.bind(("127.0.0.1", 0))
        if is_listening:
            endpoint.listen()
        url = f"http://127.0.0.1:{endpoint.getsockname()[1]}"
        with driver_class(Settings([url], "token", tenant, timeout_s=1)) as driver:
            with expect_error("unavailable"):
                driver.put_value("key", "")
            with expect_error("outcome_unknown"):
                driver.put_value("key", "", "01900000-0000-7000-8000-000000000000")
            with expect_error("unavailable"):
                next(driver.open_stream("watch"))


def test_replay_and_scan_keep_their_range_when_their_node_restarts(
    own_cluster, create_driver, tenant
):
    with own_cluster.create_client(tenant, timeout=60) as client:
        # Larger than any client's buffers, so that both are incomplete at the kill.
        commits = client.put_many({f"{index:03}": "x" * (256 << 10) for index in range(160)})
    expected = [Item(commit.txid, key) for key, commit in commits.items()]
    driver = create_driver(own_cluster, endpoints=own_cluster.urls[:1], is_direct=True)
    replay, scan = driver.open_stream("history"), driver.open_stream("scan")
    first_transaction, first_entry = next(replay), next(scan)
    driver.put_value("159", "later")
    own_cluster.kill_node(0)
    assert [first_transaction, *replay] == sorted(expected)
    assert [first_entry, *scan] == expected


def test_watch_leaves_its_zone_only_while_that_fails(create_driver, tenant, tmp_path):
    """The zone has 2 replicas, since load can keep one node of 4 a `slow_node` for minutes."""
    with (
        start_cluster(tmp_path, "--zones=2", "--compute-nodes=4", "--replicas=4") as cluster,
        ThreadPoolExecutor() as executor,
    ):
        other_urls, local_urls = cluster.urls[::2], cluster.urls[1::2]
        watch = start_watch(create_driver(cluster, endpoints=other_urls[:1], zone="zone-1"))
        events = executor.submit(list, itertools.takewhile(lambda item: item.key != "end", watch))

        def is_watch_local():
            return count_watches_by_url(cluster) in [{url: 1} for url in local_urls]

        def has_watch_left():
            return count_watches_by_url(cluster).keys() & other_urls

        with cluster.create_client(tenant, endpoint=other_urls[0], is_direct=True) as writer:
            try:
                wait_until(is_watch_local, "the watch is in its zone")
                with cluster.pause_node(1), cluster.pause_node(3):
                    txid = writer.put("key", "").txid
                    wait_until(has_watch_left, "it has left")
                wait_until(is_watch_local, "the watch has returned")
            finally:
                writer.put("end", "")
        assert events.result() == [Item(txid, "key")]


def test_revocation_ends_a_watch_and_later_calls(cluster, client, create_driver, tenant):
    token = cluster.create_token(tenant, "write")
    driver = create_driver(cluster, token=token, endpoints=cluster.urls[:1], is_direct=True)
    watch = start_watch(driver)
    client.revoke_tenant_tokens()
    for call in (
        lambda: next(watch),
        lambda: driver.get_value("key"),
        lambda: driver.put_value("key", ""),
    ):
        with expect_error("unauthenticated") as refusal:
            call()
        assert not refusal.value.is_position_refused


def test_restored_store_refuses_only_a_client_that_has_seen_a_lost_write(
    create_driver, relay, tenant, tmp_path
):
    with start_cluster(tmp_path / "original") as relay.cluster:
        directory = clone_directory(relay.cluster, tenant)
        unaffected, affected = (
            create_driver(relay.cluster, endpoints=[relay.url]) for _ in range(2)
        )
        assert unaffected.get_value("key") == "copied"
        watch = start_watch(affected)
    with start_cluster(directory) as relay.cluster:
        unaffected.put_value("key", "new")
        with expect_error("unauthenticated", "restore") as refusal:
            next(watch)
        assert refusal.value.is_position_refused


def test_watch_does_not_follow_its_endpoint_into_another_store(create_driver, relay, tmp_path):
    for name in ("own", "other"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "admin-token").write_text("admin-token-of-both-stores")
    with start_cluster(tmp_path / "own") as relay.cluster:
        watch = start_watch(create_driver(relay.cluster, endpoints=[relay.url]))
    with start_cluster(tmp_path / "other") as relay.cluster:
        create_driver(relay.cluster).put_value("key", "")
        with expect_error("unauthenticated") as refusal:
            next(watch)
        assert refusal.value.is_position_refused
