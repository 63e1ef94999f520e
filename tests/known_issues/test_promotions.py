"""Moves to a copy."""

import shutil
import time

from outcomes import check_promise, mark_known_issue
from store import start_store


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
