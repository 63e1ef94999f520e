"""Processes of the previous release, after an upgrade of the format."""

import os
from pathlib import Path
from unittest import mock

import pytest

from outcomes import check_promise, mark_known_issue
from store import StandInStore, wait_until

TARGET_DIRECTORY = Path(os.environ.get("CARGO_TARGET_DIR", Path(__file__).parents[2] / "target"))
PREVIOUS_BINARY = TARGET_DIRECTORY / "previous-release/logkv"


@pytest.mark.skipif(not PREVIOUS_BINARY.exists(), reason="needs scripts/build-previous-release")
@mark_known_issue("HG26")
def test_sequencer_of_previous_release_exits_on_copy_of_newer_format():
    store = StandInStore(profile="instant", root="source")
    with mock.patch.dict(os.environ, LOGKV_TEST_BINARY=str(PREVIOUS_BINARY)):
        store.add_sequencer()
    node = store.add_node()
    store.sequencers.pop().stop_process()
    store.add_sequencer()
    store.start_command("backup", "s3://logkv/copy", "--follow")
    bases_directory = store.objects_directory / "copy/copy/bases"
    has_bases = wait_until(lambda: len(list(bases_directory.glob("*"))) > 1, 60)
    assert has_bases, "the follower has not replaced its first base"
    with mock.patch.dict(os.environ, LOGKV_TEST_BINARY=str(PREVIOUS_BINARY)):
        standby = store.add_sequencer(LOGKV_BUCKET_URL="s3://logkv/copy")
    assert wait_until(lambda: "waiting for" in standby.log_path.read_text(), 60), "it does not wait"
    node.request_json("PUT", "/v1/format", {"format_version": 6})
    has_read_version = wait_until(lambda: "newer release" in standby.log_path.read_text(), 60)
    assert has_read_version, "the copy has no record of format 6"
    has_exited = wait_until(lambda: standby.child.poll() is not None, 5)
    check_promise(has_exited, "the sequencer of the previous release keeps running")
