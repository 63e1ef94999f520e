"""A root that returns to an earlier state, while the object `store` keeps its modification time."""

import random
import time

from outcomes import check_promise, mark_known_issue
from store import start_store, start_thread, wait_until


@mark_known_issue("L18")
def test_no_write_is_acknowledged_just_after_removal_of_recent_segment():
    """Under load, a write waits for no check of a segment that has just been uploaded."""
    store, node = start_store("--shards=1", profile="instant")
    node.write_values("acme", {"key": "copied"})
    last_path = max(store.objects_directory.glob("log/*/*"))
    path = last_path.with_stem(f"{int(last_path.stem) + 100:0{len(last_path.stem)}}")
    prefix = f"log/{path.parent.name}/{path.stem}"
    store.set_bucket_faults(
        [
            {"method": "HEAD", "prefix": prefix, "action": "delay", "delay_ms": 3000},
            {"method": "PUT", "prefix": "log/", "action": "delay", "delay_ms": 100},
        ]
    )

    def write_keys(connection):
        while connection.put_key("acme", "key")[0] == 200:
            time.sleep(random.uniform(0, 0.1))

    for _ in range(30):
        start_thread(write_keys, node.open_connection())
    assert wait_until(path.exists, 30, interval_s=0.002), "the segment was not uploaded"
    path.unlink()
    status, _ = node.open_connection().put_key("acme", "later")
    check_promise(status != 200, "a write was acknowledged after a gap in the log")
