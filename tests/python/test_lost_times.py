"""A read at the time of a lost write is refused, where the log itself has no marker of the loss."""

import contextlib
import datetime
import itertools
import time
import urllib.parse

import pytest

from cluster import TARGET_DIRECTORY, wait_until
from regions import BUCKET_URL, Region, get_error_message

PREVIOUS_BINARY = TARGET_DIRECTORY / "previous-release/logkv"


@pytest.fixture
def stack():
    with contextlib.ExitStack() as stack:
        yield stack


def is_time_refused(region: Region, commit_time: datetime.datetime) -> bool:
    query = urllib.parse.urlencode({"as_of_time": commit_time.isoformat()})
    message = get_error_message(f"{region.url}/v1/tenants/acme/keys/key?{query}")
    assert not message or "history_expired" in message, message
    return bool(message)


def run_epoch(region: Region) -> datetime.datetime:
    """Starts the cluster for one write, and returns its commit time."""
    region.start_cluster()
    commit_time = region.create_client().put("key", "value").commit_time
    region.kill_cluster()
    return commit_time


def test_restore_by_deletions_in_a_versioned_bucket_refuses_a_lost_time(stack, tmp_path):
    region = Region(stack, tmp_path / "store", profile="versioned")
    kept_time, kept_names = run_epoch(region), region.list_objects("")
    lost_time = run_epoch(region)
    # The log holds the whole kept state, so the restore need not return a replaced checkpoint.
    for name in region.list_objects("") - kept_names:
        region.delete_object(name)
    region.start_cluster()
    region.create_client().put("key", "new")
    assert [is_time_refused(region, each) for each in (kept_time, lost_time)] == [False, True]


def test_delete_markers_of_an_earlier_store_do_not_make_a_restart_a_restore(stack, tmp_path):
    region = Region(stack, tmp_path / "store", profile="versioned")
    region.delete_object(*(f"log/{1:010}/{slot:012}" for slot in range(1000)))
    run_epoch(region)
    time.sleep(2)
    downtime = datetime.datetime.now(datetime.UTC)
    time.sleep(2)
    region.start_cluster()
    region.create_client().put("key", "new")
    assert not is_time_refused(region, downtime)


@pytest.mark.skipif(not PREVIOUS_BINARY.exists(), reason="run scripts/build-previous-release")
@pytest.mark.parametrize("is_cut", [False, True])
def test_backups_of_a_store_that_the_previous_release_has_truncated_refuse_a_lost_time(
    stack, tmp_path, is_cut
):
    source, promoted, backup, restored = (
        Region(stack, tmp_path / name) for name in ("source", "promoted", "backup", "restored")
    )

    def run_previous_release(*arguments):
        report = source.run_command(*arguments, destination=promoted, binary=PREVIOUS_BINARY)
        assert isinstance(report, dict), report

    source.start_sequencer(PREVIOUS_BINARY)
    source.start_node()
    client = source.create_client()
    first = client.put("key", "first")
    run_previous_release("backup", BUCKET_URL, "--bucket-url", BUCKET_URL)
    commits = client.put_many({f"key{index}": "value" for index in range(500)})
    commits = sorted(commits.values(), key=lambda commit: commit.txid)
    pairs = itertools.pairwise(commits)
    shared = next(earlier for earlier, later in pairs if earlier.commit_time == later.commit_time)
    # At the txid of the oldest base, the promotion's segment has no transactions.
    kept = shared if is_cut else first
    run_previous_release("backup", BUCKET_URL, "--bucket-url", BUCKET_URL, "--incremental")
    run_previous_release("promote", BUCKET_URL, f"--through={kept.txid}")
    source.kill_cluster()
    run_epoch(promoted)
    assert promoted.copy_to(backup)["is_complete"]
    assert backup.copy_to(restored)["is_complete"]
    assert restored.run_command("verify", "--bucket-url", BUCKET_URL)["problems"] == []
    restored.start_cluster()
    wait_until(lambda: not get_error_message(f"{restored.url}/readyz"), "the copy is ready")
    outcomes = [is_time_refused(restored, commit.commit_time) for commit in (first, shared)]
    assert outcomes == [False, True]
