"""The undo of an interrupted bulk command."""

import os
import signal
import subprocess

from outcomes import check_promise, mark_known_issue
from proxies import HoldingLink
from store import ADMIN_TOKEN, get_binary, run_cli, start_store, wait_until


@mark_known_issue("N3K7")
def test_undo_without_state_directory_covers_delayed_transaction():
    """The link holds the transaction, as a paused node does, and the undo lacks its request ID."""
    _, node = start_store("--shards=1", profile="instant")
    txid = node.write_values("acme", {"documents/marker": "value"})
    link = HoldingLink(node.port, b"documents/marker")
    variables = {"LOGKV_ENDPOINT": link.url, "LOGKV_TOKEN": ADMIN_TOKEN, "LOGKV_TENANT": "acme"}
    command = [get_binary(), "delete", "--direct", "--prefix=documents/"]
    deletion = subprocess.Popen(command, env=os.environ | variables | {"LOGKV_STATE_DIR": "other"})
    assert wait_until(lambda: link.requests, 20), "the command has sent no transaction"
    deletion.send_signal(signal.SIGSTOP)
    run_cli(node.url, "restore", "--prefix=documents/", f"--as-of={txid}").check_returncode()
    link.is_released.set()
    connection = node.open_connection()
    is_deleted = wait_until(lambda: connection.get_key("acme", "documents/marker")[0] == 404, 10)
    check_promise(not is_deleted, "the key was deleted after the undo had succeeded")
