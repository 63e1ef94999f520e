"""The programs of earlier releases, which scripts/test-upgrade builds."""

import json
import os
import subprocess
import time
from pathlib import Path

from fake_clock import FakeClock
from outcomes import check_promise, mark_known_issue
from store import PORTS, StandInStore, wait_until


def get_release_binary(commit):
    return Path(os.environ["LOGKV_RELEASE_DIRECTORY"], f"logkv-{commit}")


def create_store_in_format_1(store, retention_s):
    command = [get_release_binary("a88f8ca"), "sequencer", f"--listen=127.0.0.1:{next(PORTS)}"]
    options = ["--shards=1", "--threads=2", f"--retention={retention_s}s"]
    sequencer = subprocess.Popen([*command, *options], env=os.environ | store.variables)
    has_log = wait_until(lambda: store.get_bucket_counter("log", "object_count"), 30)
    assert has_log, "release 0.1 has written no segment"
    sequencer.terminate()
    sequencer.wait()


@mark_known_issue("R2S3")
def test_rebuild_by_release_0_2_keeps_clock_steps_of_format_1():
    """All clocks step by 14 s five times. The tool's checkpoint lacks the record of the steps."""
    retention_s, clock = 90, FakeClock()
    store = StandInStore("instant", bucket_variables=clock.variables)
    store.variables |= clock.variables
    create_store_in_format_1(store, retention_s)
    sequencer, node = store.add_sequencer(), store.add_node()

    def write_for_duration(duration_s):
        deadline = time.monotonic() + duration_s
        while time.monotonic() < deadline:
            clock.send_put(node)
            time.sleep(0.2)

    status, response = clock.send_put(node)
    assert status == 200, f"a put returned {status} {response}"
    start_time, query = time.monotonic(), f"?as_of={json.loads(response)['txid']}"
    for step_count in range(1, 6):
        clock.set_offset(14 * step_count)
        write_for_duration(6)
    node.stop_process()
    sequencer.stop_process()
    command = [get_release_binary("d08c5ed"), "rebuild-index"]
    subprocess.run(command, env=os.environ | store.variables, check=True)
    sequencer.start_process()
    node.start_process()
    node.wait_until_ready()
    while (age_s := time.monotonic() - start_time) < retention_s - 10:
        status, _ = node.open_connection().get_key("acme", "key", query)
        check_promise(status != 410, f"history expired after {age_s:.0f} s of {retention_s} s")
        write_for_duration(0.5)
