"""Tokens that a restored store has issued."""

import os
import subprocess
from unittest import mock

from outcomes import check_promise, mark_known_issue
from store import FIXTURE_DIRECTORY, StandInStore, get_binary


@mark_known_issue("R3I3")
def test_restored_store_accepts_own_token_of_release_0_1():
    """Needs the binary of release 0.1 that `scripts/test-upgrade` builds."""
    objects = FIXTURE_DIRECTORY / "format-1/bucket"
    store = StandInStore("instant", initial_objects=objects, root="source")
    command = [get_binary(), "backup", "s3://logkv/restored"]
    subprocess.run(command, env=os.environ | store.variables, check=True)
    store.variables["LOGKV_BUCKET_URL"] = "s3://logkv/restored"
    release_binary = f"{os.environ['LOGKV_RELEASE_DIRECTORY']}/logkv-a88f8ca"
    with mock.patch.dict(os.environ, LOGKV_TEST_BINARY=release_binary):
        sequencer, node = store.add_sequencer(), store.add_node()
    token = node.create_token("acme")
    assert node.open_connection(token).get_key("acme", "key")[0] in (200, 404)
    for process in node, sequencer:
        process.stop_process()
        process.command[0] = get_binary()
    sequencer.start_process()
    node.start_process()
    node.wait_until_ready()
    status, body = node.open_connection(token).get_key("acme", "key")
    assert status in (200, 401, 404), body
    check_promise(status != 401, f"after the upgrade, the store's own token gets {body}")
