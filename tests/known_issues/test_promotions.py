"""Moves to a copy."""

import os
import shutil
import signal
import time
from pathlib import Path

from outcomes import check_promise, mark_known_issue
from store import FIXTURE_DIRECTORY, StandInStore, start_store, wait_until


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
    # The stand-in dates an object by its file's creation too, which only a link keeps.
    shutil.copytree(store.objects_directory, "copy", copy_function=os.link)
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


def start_follower(store, *options):
    """Returns a follower to the root `standby`, once its first copy is complete."""
    follower = store.start_command("backup", "s3://logkv/standby", "--follow", *options)
    directory = store.objects_directory / "standby/copy"
    assert wait_until(lambda: any(directory.glob("bases/*")), 60), "the copy has no base"
    record_count = len(list(directory.glob("records/*")))
    has_record = wait_until(lambda: len(list(directory.glob("records/*"))) > record_count, 60)
    assert has_record, "no record follows the first base"
    return follower


@mark_known_issue("DL16")
def test_copy_by_an_earlier_release_does_not_open_without_its_records():
    store = StandInStore(
        profile="instant", initial_objects=FIXTURE_DIRECTORY / "format-4/bucket", root="source"
    )
    follower = start_follower(store)
    follower.kill()
    follower.wait()
    directory = store.objects_directory / "standby"
    store.bucket.stop_process()
    shutil.rmtree(directory / "copy")
    # An earlier release does not write it.
    (directory / "written-as-copy.object").unlink()
    store.bucket.start_process()
    claim_count = len(list(directory.glob("epochs/*")))
    store.add_sequencer(LOGKV_BUCKET_URL="s3://logkv/standby")
    has_claimed = wait_until(lambda: len(list(directory.glob("epochs/*"))) > claim_count, 60)
    check_promise(not has_claimed, "a sequencer has claimed an epoch in the copy")


@mark_known_issue("HG2")
def test_paused_promotion_through_a_txid_keeps_its_base():
    store, node = start_store("--shards=1", profile="instant", root="source")
    node.write_values("acme", {"key": "first"})
    start_follower(store, "--deletion-delay=15s")
    txid = node.write_values("acme", {"key": "kept"})
    fault = {"method": "PUT", "prefix": "source/epochs/", "action": "delay", "delay_ms": 60_000}
    store.set_bucket_faults([fault])
    arguments = ["promote", "s3://logkv/standby", f"--through={txid}"]
    promotion, log_path = store.start_command(*arguments), Path("command.log")
    assert wait_until(lambda: "standing by" in log_path.read_text(), 30), log_path.read_text()
    time.sleep(1)
    promotion.send_signal(signal.SIGSTOP)
    # The follower deletes the pins after an hour, which the test does not wait for.
    for pin in (store.objects_directory / "standby/copy/pins").iterdir():
        store.delete_object(f"standby/copy/pins/{pin.stem}")
    for _ in range(45):
        node.write_values("acme", {"key": "discarded"})
        time.sleep(1)
    directory = store.objects_directory / "source/epochs"
    assert wait_until(lambda: len(list(directory.iterdir())) > 1, 60), "the fence has not arrived"
    store.set_bucket_faults([])
    promotion.send_signal(signal.SIGCONT)
    promotion.wait()
    is_promoted = store.start_command(*arguments).wait() == 0
    last_line = log_path.read_text().splitlines()[-1]
    check_promise(is_promoted, f"the source is fenced, and the command fails: {last_line}")


@mark_known_issue("HG101")
def test_backup_continues_after_one_corrupt_read_of_a_layer():
    """The source's file is corrupt only during the first run."""
    store, node = start_store("--shards=1", profile="instant", root="source")
    node.write_values("acme", {"key": "value"})
    directory = store.objects_directory / "source/index"
    assert wait_until(lambda: any(directory.rglob("*%2Ekeys.object")), 90), (
        "the source has no layer"
    )
    node.wait_for_empty_tail()
    for process in node, *store.sequencers:
        process.stop_process()
    paths = list(directory.rglob("*%2Ekeys.object"))

    def flip_bits_and_run_backup():
        store.bucket.stop_process()
        for path in paths:
            data = bytearray(path.read_bytes())
            data[20] ^= 4
            path.write_bytes(data)
        store.bucket.start_process()
        return store.start_command("backup", "s3://logkv/backup").wait()

    assert flip_bits_and_run_backup() != 0, "the first run has read no corrupt layer"
    exit_code = flip_bits_and_run_backup()
    last_line = Path("command.log").read_text().splitlines()[-1]
    check_promise(exit_code == 0, f"the source is intact, but the repeat fails: {last_line}")
