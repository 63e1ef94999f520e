"""Moves to a copy."""

import json
import shutil
import signal
import time
from pathlib import Path

from outcomes import check_promise, mark_known_issue
from proxies import HoldingLink
from store import find_files_with_marker, start_store, wait_until


@mark_known_issue("HG2")
def test_terminal_claim_that_is_delayed_beyond_retention_leaves_a_serving_store():
    store, node = start_store("--shards=1", "--retention=5s", profile="instant", root="source")
    node.write_values("acme", {"key": "copied"})
    store.run_command("backup", "s3://logkv/copy")
    link = HoldingLink(store.bucket.port, b"PUT /logkv/source/epochs/")
    promotion = store.start_command(
        "promote",
        "s3://logkv/copy",
        AWS_ENDPOINT_URL=link.url,
        LOGKV_DESTINATION_AWS_ENDPOINT_URL=store.bucket.url,
    )
    assert wait_until(lambda: link.requests, 30), Path("command.log").read_text()
    promotion.send_signal(signal.SIGSTOP)
    node.write_values("acme", {"key": "not copied"})
    log_directory = store.objects_directory / "source/log"

    def is_segment_deleted():
        node.write_values("acme", {"other": "value"})
        return not find_files_with_marker(log_directory, "not copied")

    assert wait_until(is_segment_deleted, 150, 1), "the source has not deleted the segment"
    link.is_released.set()
    promotion.send_signal(signal.SIGCONT)
    has_serving_store = promotion.wait() == 0 or node.wait_for_write(20)
    last_line = Path("command.log").read_text().splitlines()[-1]
    check_promise(has_serving_store, f"the source is fenced, and promote failed: {last_line}")


def write_lost_value(node):
    """Returns the query of a get at the write's commit time."""
    commit_time = node.request_json("PUT", "/v1/tenants/acme/keys/key", b"lost")["commit_time"]
    query = f"?as_of_time={commit_time}"
    response = node.open_connection().get_key("acme", "key", query)
    assert response == (200, b"lost"), f"before the restore, the get returned {response}"
    return query


def check_lost_time(node, query):
    node.write_values("acme", {"other": "value"})
    status, body = node.open_connection().get_key("acme", "key", query)
    check_promise(status != 200, f"a get at the time of the lost write returned {body}")


@mark_known_issue("WA3")
def test_copy_by_another_tool_refuses_time_of_lost_write():
    """The copy keeps the modification times, as a disk snapshot does."""
    store, node = start_store("--shards=1", profile="instant")
    node.write_values("acme", {"key": "copied"})
    store.bucket.stop_process()
    shutil.copytree(store.objects_directory, "copy")
    store.bucket.start_process()
    time.sleep(2)
    query = write_lost_value(node)
    for process in node, *store.sequencers, store.bucket:
        process.stop_process()
    shutil.rmtree(store.objects_directory)
    shutil.move("copy", store.objects_directory)
    for process in store.bucket, *store.sequencers, node:
        process.start_process()
    check_lost_time(node, query)


@mark_known_issue("HG19")
def test_forced_promotion_of_copy_without_newest_claim_reports_its_last_txid():
    store, node = start_store("--shards=1", profile="instant", root="source")
    node.write_values("acme", {"key": "first epoch"})
    node.wait_for_empty_tail()
    store.run_command("backup", "s3://logkv/copy")
    store.restart_on_root("source")
    txid = node.write_values("acme", {"key": "second epoch"})
    follower = store.start_command("backup", "s3://logkv/copy", "--follow")
    copy_directory = store.objects_directory / "copy"
    is_copied = wait_until(lambda: find_files_with_marker(copy_directory, "second epoch"), 30)
    assert is_copied, "the follower has not copied the write"
    time.sleep(3)
    follower.kill()
    for process in node, *store.sequencers, store.bucket:
        process.stop_process()
    shutil.rmtree(store.objects_directory / "source")
    max(copy_directory.glob("epochs/*"), key=lambda path: path.stat().st_mtime).unlink()
    store.bucket.start_process()
    store.get_bucket_counter("log", "put_count")
    exit_code = store.start_command("promote", "s3://logkv/copy", "--force", "--json").wait()
    result = Path("command.log").read_text().splitlines()[-1]
    check_promise(exit_code or json.loads(result)["txid"] >= txid, f"txid {txid} is above {result}")


@mark_known_issue("DL15")
def test_forced_promotion_fences_source_whose_newest_claim_is_corrupt():
    store, node = start_store("--shards=1", profile="instant", root="source")
    node.write_values("acme", {"key": "value"})
    store.run_command("backup", "s3://logkv/copy")
    [path] = store.objects_directory.glob("source/epochs/*")
    content = bytearray(path.read_bytes())
    content[content.index(b"LKEP") + 12] ^= 1
    store.bucket.stop_process()
    path.write_bytes(content)
    store.bucket.start_process()
    node.write_values("acme", {"key": "value"})
    store.run_command("promote", "s3://logkv/copy", "--force")
    check_promise(not node.wait_for_write(10), "the source acknowledges writes after the promotion")


@mark_known_issue("DL16")
def test_sequencer_that_starts_on_copy_without_records_does_not_open_it():
    store, node = start_store("--shards=1", profile="instant", root="source")
    node.write_values("acme", {"key": "copied"})
    follower = store.start_command("backup", "s3://logkv/copy", "--follow")
    copy_directory = store.objects_directory / "copy/copy"
    assert wait_until(lambda: any(copy_directory.glob("bases/*")), 30), "the copy has no base"
    time.sleep(3)
    follower.kill()
    store.bucket.stop_process()
    shutil.rmtree(copy_directory)
    store.bucket.start_process()
    node.write_values("acme", {"key": "not copied"})
    store.add_sequencer(LOGKV_BUCKET_URL="s3://logkv/copy")
    is_open = store.start_node(LOGKV_BUCKET_URL="s3://logkv/copy").wait_for_write(30)
    check_promise(not (is_open and node.wait_for_write(10)), "both buckets acknowledge writes")
