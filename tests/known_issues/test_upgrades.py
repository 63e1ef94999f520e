"""Stores of earlier releases, after their upgrade."""

import os
from pathlib import Path
from unittest import mock

import pytest

from outcomes import check_promise, mark_known_issue
from store import FIXTURE_DIRECTORY, StandInStore, start_store, wait_until

TARGET_DIRECTORY = Path(os.environ.get("CARGO_TARGET_DIR", Path(__file__).parents[2] / "target"))
PREVIOUS_BINARY = TARGET_DIRECTORY / "previous-release/logkv"


@pytest.mark.skipif(not PREVIOUS_BINARY.exists(), reason="needs scripts/build-previous-release")
@mark_known_issue("HG26")
def test_sequencer_of_release_0_4_exits_on_copy_of_format_5():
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
    node.request_json("PUT", "/v1/format", {"format_version": 5})
    has_read_version = wait_until(lambda: "newer release" in standby.log_path.read_text(), 60)
    assert has_read_version, "the copy has no record of format 5"
    has_exited = wait_until(lambda: standby.child.poll() is not None, 5)
    check_promise(has_exited, "the sequencer of release 0.4 keeps running")


@mark_known_issue("SE1")
def test_upgraded_store_accepts_no_token_that_a_reader_of_its_bucket_can_sign():
    _, node = start_store(initial_objects=FIXTURE_DIRECTORY / "earlier-tokens/0.2/bucket")
    is_forgeable = node.get_status()["accepts_forgeable_tokens"]
    check_promise(not is_forgeable, "the status has accepts_forgeable_tokens")
