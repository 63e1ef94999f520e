"""Admin calls, the command line and their documentation."""

import os
import subprocess

from outcomes import check_promise, mark_known_issue
from store import (
    FIXTURE_DIRECTORY,
    Store,
    get_binary,
    run_cli,
    start_store,
)


def back_up_format_2_store(*put_options: str):
    """Returns a running store of format 2, whose bucket has its backup under `copy/`."""
    store, node = start_store(
        profile="instant", initial_objects=FIXTURE_DIRECTORY / "format-2/bucket", root="source"
    )
    run_cli(node.url, "put", "key", "before", *put_options).check_returncode()
    command = [get_binary(), "backup", "s3://logkv/copy"]
    subprocess.run(command, env=os.environ | store.variables, check=True)
    return store


@mark_known_issue("L12")
def test_restored_store_in_format_2_reuses_no_txid():
    """A txid that a program has saved then names another state, and its watch skips changes."""
    store = back_up_format_2_store()
    copy = Store(store.bucket.url, root="copy")
    copy.add_sequencer()
    nodes = store.nodes[0], copy.add_node()
    results = [run_cli(node.url, "put", "key", "after") for node in nodes]
    txids = [int(result.stdout.removeprefix("txid ")) for result in results]
    check_promise(txids[0] != txids[1], f"both stores assigned txid {txids[0]}")
