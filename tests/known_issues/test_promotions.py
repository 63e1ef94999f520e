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


@mark_known_issue("WA3")
def test_copy_by_another_tool_refuses_time_of_lost_write():
    store, node = start_store("--shards=1", profile="instant")
    node.write_values("acme", {"key": "copied"})
    store.bucket.stop_process()
    shutil.copytree(store.objects_directory, "copy")
    store.bucket.start_process()
    time.sleep(2)
    node.write_values("acme", {"key": "lost"})
    history = node.open_connection().send_request("GET", "/v1/tenants/acme/history")[1]
    transaction = json.loads(history.splitlines()[1])
    query = f"?as_of_time={transaction['commit_time']}"
    response = node.open_connection().get_key("acme", "key", query)
    assert response == (200, b"lost"), f"before the restore, the get returned {response}"
    for process in node, *store.sequencers, store.bucket:
        process.stop_process()
    shutil.rmtree(store.objects_directory)
    shutil.move("copy", store.objects_directory)
    for process in store.bucket, *store.sequencers, node:
        process.start_process()
    node.write_values("acme", {"other": "value"})
    status, body = node.open_connection().get_key("acme", "key", query)
    check_promise(status != 200, f"a get at the time of the lost write returned {body}")
