"""The procedures of docs/promotion.md."""

import contextlib
import json
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import logkv
from cluster import TIMEOUT_S, read_items, wait_until
from regions import BUCKET_URL, SECRET, Region, get_error_message, pause_processes

KEY_PATH = "/v1/tenants/acme/keys/key"


@pytest.fixture
def create_region(tmp_path):
    with contextlib.ExitStack() as stack:
        yield lambda name: Region(stack, tmp_path / name)


@pytest.fixture
def east(create_region):
    region = create_region("east")
    region.start_cluster()
    region.create_client().put("key", "first")
    return region


@pytest.fixture
def west(create_region):
    return create_region("west")


def create_token(region):
    return region.send_request("POST", "/v1/tokens", {"tenant": "acme", "scope": "write"})


def wait_for_fence(region):
    wait_until(lambda: "fenced" in get_error_message(f"{region.url}/readyz"), "the node is fenced")


def wait_for_txid(region, txid):
    url = f"{region.url}{KEY_PATH}?as_of={txid}"
    wait_until(lambda: not get_error_message(url), f"the copy has txid {txid}")


def test_client_continues_on_the_promoted_copy_and_back_on_the_source(east, west):
    follower = east.start_follower(west)
    west.start_cluster()
    client = east.create_client(west, token=create_token(east)["token"], timeout=50)
    stop, results = threading.Event(), []

    def add_repeatedly():
        while not stop.is_set():
            results.append(client.add("counter", 1))

    def wait_for_adds():
        count = len(results) + 20
        wait_until(lambda: len(results) > count or any(each.done() for each in writers), "adds end")

    with client.watch(key="counter", after=0) as watch, ThreadPoolExecutor() as pool:
        writers = [pool.submit(add_repeatedly) for _ in range(4)]
        try:
            for source, destination in ((east, west), (west, east)):
                wait_for_adds()
                report = source.promote_copy(destination)
                assert report["is_source_fenced"]
                assert report["txid"] == report["source_txid"]
                assert follower.wait(TIMEOUT_S) == 0
                wait_for_fence(source)
                wait_for_adds()
                assert source.promote_copy(destination) == report
                assert "is no copy" in destination.promote_copy(source, "--force")
                source.kill_cluster()
                follower = destination.start_follower(source)
                source.start_cluster()
        finally:
            stop.set()
        assert [writer.result() for writer in writers] == [None] * 4
        values = [int(each.changes[0].value) for each in read_items(watch, len(results))]
    assert values == list(range(1, len(results) + 1))
    assert int(client.get("counter").value) == len(results)
    assert east.list_problems() == west.list_problems() == []


def test_copy_whose_next_segment_has_expired_is_refused_before_the_fence(east, west):
    east.send_request("PUT", "/v1/retention", {"retention_ms": 1000, "destroy_history": True})
    assert "txid" in dict(east.copy_to(west))
    client = east.create_client()
    client.put("key", "uncopied")
    last_copied_segment = max(west.list_objects("log"))
    next_segment = min(name for name in east.list_objects("log") if name > last_copied_segment)
    # The names of checkpoints descend, and one that precedes `next_segment` may be in flight.
    newest_checkpoints = set()

    def write_and_count_checkpoints():
        client.put("key", "v" * 500_000)
        name = min(east.list_objects("checkpoints/state"), default="")
        newest_checkpoints.add(name.removesuffix(".end"))
        return len(newest_checkpoints)

    wait_until(lambda: write_and_count_checkpoints() > 2, "two more checkpoints are stored")
    # Its expiry would take so long that the age of the copy's base alone causes the check.
    east.delete_object(next_segment)
    assert next_segment in east.promote_copy(west)
    assert client.put("key", "the source is not fenced").txid


def test_follower_stops_when_its_fenced_source_becomes_a_copy(east, west, create_region):
    other = create_region("other")
    follower = east.start_follower(other)
    east.copy_to(west)
    east.promote_copy(west)
    source_segments = east.list_objects("log")
    east.kill_cluster()
    west.start_cluster()
    west.create_client().put("key", "second")
    west.start_follower(east)
    assert follower.wait(TIMEOUT_S) == 1
    assert other.list_objects("log") <= source_segments
    west.start_follower(other)


def test_follower_converts_a_fenced_store_that_was_a_copy(east, west):
    east.copy_to(west)
    for source, destination in ((east, west), (west, east)):
        assert "txid" in dict(source.copy_to(destination, "--incremental"))
        assert source.promote_copy(destination)["is_source_fenced"]
        source.kill_cluster()
        destination.start_cluster()
        destination.create_client().put("key", "second")
        assert "expected an empty root" in source.copy_to(destination, "--follow")
    east.resume_follower(west)
    west.start_node()
    wait_for_txid(west, east.create_client().put("key", "third").txid)


def test_client_of_a_fenced_store_does_not_move_to_a_clone(east, west, create_region):
    clone = create_region("clone")
    client = east.create_client(clone, timeout=5)
    client.put("key", "copied")
    east.copy_to(clone)
    clone.start_cluster()
    east.copy_to(west)
    assert "a cluster has started" in east.promote_copy(clone)
    assert east.promote_copy(west)["is_source_fenced"]
    wait_for_fence(east)
    with pytest.raises(logkv.LogkvError):
        client.put("key", "misplaced")
    assert clone.create_client().get("key").value == b"copied"


def test_only_one_copy_of_a_store_is_promoted(east, west, create_region):
    other = create_region("other")
    assert "holds no copy" in east.promote_copy(other)
    for destination in (west, other):
        east.copy_to(destination)
    assert "itself a copy" in other.promote_copy(west, "--bucket-url", BUCKET_URL)
    txid = east.create_client().put("key", "uncopied").txid
    assert east.promote_copy(west)["txid"] == txid
    assert "fenced for another copy" in east.promote_copy(other)
    assert west.copy_to(other, "--incremental")["txid"] == txid


def test_paused_processes_of_the_source_do_not_join_the_cluster_that_it_follows(east, west):
    east.start_follower(west)
    west.start_cluster()
    with pause_processes(*east.servers):
        east.promote_copy(west)
        west.create_client().put("key", "second")
        west.start_follower(east)
    wait_for_fence(east)
    assert "fenced" in get_error_message(east.url + KEY_PATH, "PUT")
    assert [node["url"] for node in west.send_request("GET", "/v1/status")["nodes"]] == [west.url]


def test_forced_promotion_refuses_lost_txids_and_fences_the_returning_source(east, west):
    follower = east.start_follower(west)
    west.start_cluster()
    follower.kill()
    lost_txid = east.create_client().put("key", "lost").txid
    with pause_processes(east.bucket):
        report = east.promote_copy(west, "--force")
        assert (report["txid"], report["is_source_fenced"]) == (lost_txid - 1, False)
        client = west.create_client()
        assert client.get("key").value == b"first"
        client.put("key", "second")
        with pytest.raises(logkv.HistoryExpiredError):
            client.get("key", as_of=lost_txid)
    repeat = east.promote_copy(west, "--force")
    assert (repeat["txid"], repeat["source_txid"]) == (report["txid"], lost_txid)
    wait_for_fence(east)
    assert "expected an empty root" in west.copy_to(east, "--follow")


def test_promotion_through_a_txid_undoes_a_shortened_retention(east, west):
    east.start_follower(west)
    west.start_node()
    client = east.create_client()
    client.put_many({f"batch/{index}": "value" for index in range(200)})
    history = list(client.history())
    east.send_request("PUT", "/v1/retention", {"retention_ms": 1000, "destroy_history": True})
    wait_for_txid(west, client.put("key", "discarded").txid)
    url = f"{west.url}{KEY_PATH}?as_of={history[0].txid}"
    wait_until(lambda: "history_expired" in get_error_message(url), "the copy has the floor")
    assert "above the source's" in east.promote_copy(west, f"--through={1 << 52}")
    client.put("key", "the source is not fenced yet")
    txid = history[100].txid
    assert east.promote_copy(west, f"--through={txid}")["txid"] == txid
    wait_until(lambda: "discarded" in get_error_message(f"{west.url}/readyz"), "the node stops")
    west.kill_cluster()
    west.start_cluster()
    client = west.create_client()
    assert list(client.history()) == history[:101]
    client.put("key", "second")
    with pytest.raises(logkv.HistoryExpiredError):
        client.get("key", as_of=txid + 1)
    assert west.list_problems() == []


def test_node_on_a_copy_serves_only_the_past_and_only_while_the_copy_is_current(
    east, west, tmp_path
):
    follower, token = east.start_follower(west), create_token(east)
    west.start_node()
    txid = east.create_client().put("key", "second").txid
    auditor = west.create_client(token=token["token"])
    assert auditor.get("key", as_of=txid).value == b"second"
    values = [each.changes[0].value for each in auditor.history(through=txid)]
    assert values == [b"first", b"second"]
    path = tmp_path / "export.jsonl"
    arguments = ["--endpoint", west.url, "--token", SECRET, "--tenant=acme", f"--as-of={txid}"]
    west.run_command("export", *arguments, "--output", path)
    assert [json.loads(line)["value"] for line in path.read_text().splitlines()] == ["second"]
    for method in ("GET", "PUT"):
        assert "no sequencer until `logkv promote`" in get_error_message(
            west.url + KEY_PATH, method
        )
    url = f"{west.url}{KEY_PATH}?as_of={txid}"
    with pause_processes(follower):
        east.send_request("POST", "/v1/tokens/revoke", {"token": token["token"]})
        wait_until(lambda: "behind its source" in get_error_message(url), "the node refuses")
    wait_for_txid(west, txid)
    assert "revoked" in get_error_message(url, token=token["token"])
    assert "has reached txid" in get_error_message(f"{west.url}{KEY_PATH}?as_of={txid + 99}")
