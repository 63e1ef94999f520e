"""The procedures of docs/promotion.md."""

import contextlib
import http.client
import json
import re
import select
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import unquote, urlsplit

import pytest

import logkv
from cluster import TARGET_DIRECTORY, TIMEOUT_S, read_items, send_request, wait_until
from regions import BUCKET_URL, SECRET, get_error_message, open_relay, pause_processes

KEY_PATH = "/v1/tenants/acme/keys/key"
PREVIOUS_BINARY = TARGET_DIRECTORY / "previous-release/logkv"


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


def test_client_continues_on_the_promoted_copy_and_after_a_move_back(east, west, create_region):
    new_east = create_region("new-east")
    client = east.create_client(west, new_east, token=create_token(east)["token"], timeout=50)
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
            for source, destination in ((east, west), (west, new_east)):
                follower = source.start_follower(destination)
                destination.start_cluster()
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
        finally:
            stop.set()
        assert [writer.result() for writer in writers] == [None] * 4
        values = [int(each.changes[0].value) for each in read_items(watch, len(results))]
    assert values == list(range(1, len(results) + 1))
    assert int(client.get("counter").value) == len(results)
    assert east.list_problems() == west.list_problems() == new_east.list_problems() == []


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


def test_other_copy_continues_from_the_promoted_store(east, west, create_region):
    other = create_region("other")
    follower = east.start_follower(other)
    east.copy_to(west)
    east.promote_copy(west)
    west.start_cluster()
    txid = west.create_client().put("key", "second").txid
    follower.kill()
    west.resume_follower(other)
    other.start_node()
    wait_for_txid(other, txid)


def test_fenced_root_is_refused_as_a_destination_and_stays_unchanged(east, west, create_region):
    for source, destination in ((east, west), (west, create_region("new-east"))):
        source.copy_to(destination)
        assert source.promote_copy(destination)["is_source_fenced"]
        source.kill_cluster()
        destination.start_cluster()
        destination.create_client().put("key", "second")
        names = source.list_objects("")
        for options in ([], ["--incremental"], ["--follow"], ["--part=1/2"]):
            assert "copy into a new, empty root" in destination.copy_to(source, *options)
        assert "into a new, empty root" in destination.promote_copy(source)
        assert source.list_objects("") == names
        assert "expected an empty root" in source.copy_to(destination, "--follow")


@pytest.mark.skipif(not PREVIOUS_BINARY.exists(), reason="run scripts/build-previous-release")
@pytest.mark.parametrize("has_moved_back", [False, True])
def test_fenced_root_that_release_0_5_has_used_again_opens_whole(create_region, has_moved_back):
    east, west, third = map(create_region, ["east", "west", "third"])

    def run_previous_release(command, source, destination, *options):
        arguments = [command, BUCKET_URL, "--bucket-url", BUCKET_URL, *options]
        report = source.run_command(*arguments, destination=destination, binary=PREVIOUS_BINARY)
        assert isinstance(report, dict), report

    east.start_sequencer(PREVIOUS_BINARY)
    east.start_node()
    east.create_client().put("key", "first")
    run_previous_release("backup", east, west)
    run_previous_release("promote", east, west)
    east.kill_cluster()
    west.start_cluster()
    west.create_client().put("key", "second")
    run_previous_release("backup", west, east, "--incremental")
    west.create_client().put("key", "third")
    if has_moved_back:
        run_previous_release("promote", west, east)
    else:
        west.resume_follower(east)
        assert west.promote_copy(east)["is_source_fenced"]
    east.start_cluster()
    east.create_client().put("key", "fourth")
    east.copy_to(third)
    assert east.promote_copy(third)["is_source_fenced"]
    third.start_cluster()
    values = [each.changes[0].value for each in third.create_client().history()]
    assert values == [b"first", b"second", b"third", b"fourth"]
    assert east.list_problems() == third.list_problems() == []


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


@pytest.mark.parametrize("is_root_reused", [False, True])
def test_paused_processes_of_the_source_do_not_join_the_promoted_cluster(
    east, west, is_root_reused
):
    east.start_follower(west)
    west.start_cluster()
    with pause_processes(*east.servers):
        east.promote_copy(west)
        west.create_client().put("key", "second")
        if is_root_reused:
            east.delete_object(*map(unquote, east.list_objects("")))
            west.start_follower(east)
    wait_for_fence(east)
    assert "fenced" in get_error_message(east.url + KEY_PATH, "PUT")
    status = west.send_request("GET", "/v1/status")
    assert [node["url"] for node in status["nodes"]] == [west.url]
    assert status["standby_addresses"] == []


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
    assert "copy into a new, empty root" in west.copy_to(east, "--follow")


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
    # The follower's first record may be from before the revocation, and still be under 20 s old.
    txid = east.create_client().put("key", "third").txid
    wait_for_txid(west, txid)
    assert "revoked" in get_error_message(url, token=token["token"])
    assert "has reached txid" in get_error_message(f"{west.url}{KEY_PATH}?as_of={txid + 99}")


def test_promotion_that_resumes_after_a_move_to_its_emptied_source_does_not_fence(east, west):
    east.copy_to(west)
    with open_relay(east.variables["AWS_ENDPOINT_URL"]) as (relay, start_forwarding):
        process = east.start_promotion(west, f"http://127.0.0.1:{relay.server_address[1]}")
        assert select.select([relay], [], [], TIMEOUT_S)[0]
        with pause_processes(process):
            for source, destination in ((east, west), (west, east)):
                assert "txid" in dict(source.copy_to(destination, "--incremental"))
                assert source.promote_copy(destination)["is_source_fenced"]
                source.kill_cluster()
                source.delete_object(*map(unquote, source.list_objects("")))
                destination.start_cluster()
                destination.create_client().put("key", "second")
            start_forwarding()
        process.wait(TIMEOUT_S)
    assert east.create_client(timeout=10).put("key", "the store is not fenced").txid


def test_backup_of_a_fenced_source_names_its_successor(east, west, create_region):
    backup = create_region("backup")
    assert "source_successor" not in dict(east.copy_to(backup))
    east.copy_to(west)
    east.promote_copy(west)
    assert east.copy_to(backup, "--incremental")["source_successor"].startswith(BUCKET_URL)


def test_forced_promotion_does_not_fence_a_clone(east, west, create_region):
    clone = create_region("clone")
    east.copy_to(clone)
    clone.start_cluster()
    clone.create_client().put("key", "cloned")
    east.create_client().put("key", "second")
    east.copy_to(west)
    for _ in range(2):
        report = clone.promote_copy(west, "--bucket-url", BUCKET_URL, "--force")
        assert not report["is_source_fenced"]
        assert "does not continue" in report["source_error"]
    assert clone.create_client().put("key", "the clone is not fenced").txid


def test_forced_promotion_proceeds_without_a_source_whose_bucket_does_not_exist(east, west):
    east.copy_to(west)
    report = east.promote_copy(west, "--bucket-url", "s3://deleted", "--force")
    assert isinstance(report, dict), report
    assert not report["is_source_fenced"]
    assert "NoSuchBucket" in report["source_error"]


def test_forced_promotion_copies_from_a_source_that_fails_puts(east, west):
    east.copy_to(west)
    txid = east.create_client().put("key", "uncopied").txid
    east.set_faults({"method": "PUT", "action": "fail"})
    report = east.promote_copy(west, "--force")
    assert (report["txid"], report["is_source_fenced"]) == (txid, False)


def test_processes_that_start_on_a_fenced_source_claim_no_epoch(east, west):
    east.copy_to(west)
    east.promote_copy(west)
    east.kill_cluster()
    claim_names = east.list_objects("epochs")
    east.start_sequencer()
    east.start_node(waits_until_ready=False)
    wait_for_fence(east)
    assert "fenced" in get_error_message(east.url + KEY_PATH, "PUT")
    assert east.list_objects("epochs") == claim_names


def test_node_on_a_backup_refuses_reads_once_a_later_follower_has_stopped(east, west):
    txid = east.copy_to(west)["txid"]
    west.start_node(waits_until_ready=False)
    wait_for_txid(west, txid)
    follower = east.resume_follower(west)
    wait_for_txid(west, east.create_client().put("key", "second").txid)
    follower.kill()
    url = f"{west.url}{KEY_PATH}?as_of={txid}"
    wait_until(lambda: "behind its source" in get_error_message(url), "the node refuses")


def list_errors_until(url, token, expected_message):
    """Returns the errors of a starting node, up to the first with `expected_message`."""
    messages = []

    def has_expected_error():
        messages.append(get_error_message(url, token=token))
        return expected_message in messages[-1]

    wait_until(has_expected_error, f"the node answers {expected_message!r}")
    return messages


def test_starting_node_on_a_copy_does_not_refuse_a_token_of_a_later_epoch(east, west):
    east.start_follower(west).kill()
    east.kill_cluster()
    east.start_cluster()
    token = create_token(east)["token"]
    west.set_faults({"prefix": "copy/records/", "action": "delay", "delay_ms": 500})
    west.start_node(waits_until_ready=False)
    messages = list_errors_until(west.url + KEY_PATH, token, "has not reached epoch")
    assert not [message for message in messages if "unauthenticated" in message]


@pytest.mark.parametrize("prefixes", [["copy"], ["copy", "epochs", "log"]])
def test_node_on_an_emptied_copy_does_not_refuse_a_token_of_a_later_epoch(east, west, prefixes):
    east.start_follower(west).kill()
    west.start_node()
    east.kill_cluster()
    east.start_cluster()
    token = create_token(east)["token"]
    for prefix in prefixes:
        for name in sorted(west.list_objects(prefix), reverse=True):
            west.delete_object(name)
    messages = list_errors_until(west.url + KEY_PATH, token, "restart the node")
    assert not [message for message in messages if "unauthenticated" in message]


def test_starting_node_on_a_fenced_source_does_not_refuse_a_token_of_its_successor(east, west):
    east.copy_to(west)
    east.promote_copy(west)
    east.kill_cluster()
    west.start_cluster()
    token = create_token(west)["token"]
    east.set_faults({"prefix": "copy/records/", "action": "delay", "delay_ms": 500})
    east.start_node(waits_until_ready=False)
    messages = list_errors_until(east.url + KEY_PATH, token, "has fenced")
    assert not [message for message in messages if "unauthenticated" in message]


def test_status_call_that_overlaps_the_fence_is_unavailable(east, west):
    east.copy_to(west)
    sequencer = east.servers[0]
    with pause_processes(sequencer), ThreadPoolExecutor() as pool:
        status = pool.submit(get_error_message, f"{east.url}/v1/status")
        east.promote_copy(west)
        assert json.loads(status.result())["error"]["code"] == "unavailable"


def test_node_that_misses_a_promotion_through_a_txid_serves_no_discarded_txid(east, west):
    east.start_follower(west)
    west.start_node()
    kept_txid = east.create_client().put("key", "kept").txid
    lost_txid = east.create_client().put("key", "discarded").txid
    wait_for_txid(west, lost_txid)
    with contextlib.ExitStack() as stack:
        with pause_processes(*west.servers):
            assert east.promote_copy(west, f"--through={kept_txid}")["txid"] == kept_txid
            stack.enter_context(pause_processes(west.bucket))
        assert "unavailable" in get_error_message(f"{west.url}{KEY_PATH}?as_of={lost_txid}")


def test_starting_follower_counts_its_lag_from_the_last_run(east, west):
    east.copy_to(west)
    missing_txid = east.create_client().put("key", "second").txid
    # The follower can take the copy over, but cannot extend its log.
    west.set_faults({"method": "PUT", "prefix": "log/", "action": "fail"})
    write_age_s = 3
    time.sleep(write_age_s)
    _, metrics_url = east.start_follower_with_metrics(west)
    gauges = {}

    def read_gauges():
        with contextlib.suppress(OSError):
            text = send_request("GET", metrics_url, SECRET)
            pairs = re.findall(r"^logkv_copy_(\w+) (\S+)", text, re.MULTILINE)
            gauges.update({name: float(value) for name, value in pairs})
        return gauges.get("recoverable_txid")

    wait_until(read_gauges, "the follower reports a txid")
    # The first reading may combine the gauges of two updates.
    assert read_gauges() < missing_txid
    assert gauges["lag_seconds"] >= write_age_s


def parse_lag(text):
    return float(re.findall(r"^logkv_copy_lag_seconds (\S+)", text, re.MULTILINE)[0])


def test_first_scrape_after_a_pause_of_the_follower_counts_the_pause(east, west):
    east.copy_to(west)
    follower, metrics_url = east.start_follower_with_metrics(west)

    def is_active():
        with contextlib.suppress(OSError):
            return "logkv_copy_active 1" in send_request("GET", metrics_url, SECRET)

    wait_until(is_active, "the follower is active")
    pause_s = 1
    for _ in range(5):
        wait_until(
            lambda: parse_lag(send_request("GET", metrics_url, SECRET)) < pause_s,
            "the follower has caught up",
        )
        connection = http.client.HTTPConnection(urlsplit(metrics_url).netloc, timeout=TIMEOUT_S)
        # The paused source keeps the follower from catching up before it answers.
        with contextlib.closing(connection), pause_processes(east.bucket):
            connection.request("GET", "/metrics")
            connection.getresponse().read()
            with pause_processes(follower):
                time.sleep(pause_s)
                connection.request("GET", "/metrics")
            text = connection.getresponse().read().decode()
        assert parse_lag(text) >= pause_s


def test_forced_promotion_fences_a_source_that_fails_its_checkpoints(east, west):
    east.copy_to(west)
    txid = east.create_client().put("key", "uncopied").txid
    east.set_faults({"prefix": "checkpoints/", "action": "fail"})
    assert east.promote_copy(west, "--force")["txid"] >= txid
    wait_for_fence(east)


def test_forced_promotion_fences_a_source_whose_copied_claim_is_unreadable(east, west):
    east.copy_to(west)
    txid = east.create_client().put("key", "uncopied").txid
    east.set_faults({"method": "GET", "prefix": "epochs/0000000001", "action": "fail"})
    assert east.promote_copy(west, "--force")["txid"] >= txid
    wait_for_fence(east)


def test_forced_promotion_reports_no_fence_of_a_source_with_a_lost_claim_and_an_unreadable_log(
    east, west
):
    east.copy_to(west)
    east.kill_cluster()
    east.start_cluster()
    east.create_client().put("key", "uncopied")
    east.delete_object(max(east.list_objects("epochs")))
    # The sequencer uses the same bucket, and must not notice the faults.
    with pause_processes(*east.servers):
        east.set_faults({"method": "GET", "prefix": "log/", "action": "fail"})
        output = east.start_promotion(west, east.variables["AWS_ENDPOINT_URL"], "--force").stdout
        outcome = output.readlines()[1]
        east.set_faults()
    assert outcome.startswith("the source is NOT fenced")
    assert "stop its processes" in outcome
    assert east.promote_copy(west, "--force")["is_source_fenced"]
    wait_for_fence(east)


@pytest.mark.parametrize("has_standby", [False, True])
def test_fence_stops_the_sequencers_of_a_claim_that_is_lost_before_its_first_segment(
    create_region, has_standby
):
    source, copy = create_region("source"), create_region("copy")
    source.start_cluster()
    source.create_client().put("copied", b"1")
    source.copy_to(copy)
    epoch = source.send_request("GET", "/v1/status")["epoch"] + 1
    source.set_faults({"method": "PUT", "prefix": f"log/{epoch:010}/", "action": "fail"})
    source.servers.pop(0).kill()
    source.start_sequencer()
    claim_name = f"epochs/{epoch:010}"
    wait_until(lambda: claim_name in source.list_objects("epochs"), "the epoch is claimed")
    if has_standby:
        source.start_sequencer()
    # The node and the standby read the claim meanwhile.
    time.sleep(1.5)
    with pause_processes(*source.servers):
        source.delete_object(claim_name)
        source.set_faults()
        assert dict(source.promote_copy(copy))["is_source_fenced"]
        if has_standby:
            source.servers[1].kill()
    with pytest.raises(logkv.LogkvError):
        source.create_client(timeout=8).put("lost", b"2")
    wait_until(lambda: "fenced" in get_error_message(f"{source.url}/readyz"), "the node is fenced")
