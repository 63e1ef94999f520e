"""Cache disks that are stalled, full or unreadable."""

import random
import subprocess
import time
from pathlib import Path

from faulty_file import FaultyFile
from outcomes import check_promise, mark_known_issue
from store import StandInStore, start_store, wait_until

KEY_COUNT, VALUE_SIZE_BYTES = 6000, 8000


def restart_on_faulty_file(node):
    """Returns the file that replaces the node's data file."""
    node.stop_process()
    [path] = node.cache_directory.glob("*/*.data")
    data_file = FaultyFile(path)
    node.start_process()
    node.wait_until_ready()
    return data_file


def start_store_on_faulty_files(node_count):
    """Returns a node and all nodes' data files. The state of `acme` exceeds their memory."""
    store = StandInStore(profile="instant")
    store.add_sequencer("--shards=1", f"--replicas={node_count}")
    nodes = store.add_nodes(node_count, memory_size="8MiB", cache_size="256MiB")
    data_files = [restart_on_faulty_file(node) for node in nodes]
    nodes[0].load_tenant("acme", KEY_COUNT, VALUE_SIZE_BYTES)
    nodes[0].wait_for_empty_tail()
    # The nodes stop probing their disks 5 s after the last read.
    time.sleep(20)
    return nodes[0], data_files


def list_problems(node, text):
    return [problem for problem in node.get_status()["problems"] if text in problem]


@mark_known_issue("HG12")
def test_node_starts_while_one_of_two_disks_is_stalled():
    _, node = start_store("--shards=1", profile="instant")
    data_file = restart_on_faulty_file(node)
    node.stop_process()
    node.command.append(f"--cache-dir={Path('healthy-disk').resolve()}")
    data_file.is_stalled = True
    node.start_process()
    check_promise(wait_until(node.is_ready, 45), "the node is not ready 45 s after its start")


@mark_known_issue("HG12")
def test_node_that_starts_on_full_disk_caches_once_there_is_space():
    directory, store = Path("disk").resolve(), StandInStore(profile="instant")
    directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", directory], check=True)
    subprocess.run(["fallocate", "--length=200MiB", directory / "other"], check=True)
    store.add_sequencer("--shards=1")
    node = store.add_node(memory_size="8MiB", cache_size=None, cache_directory=directory / "cache")
    (directory / "other").unlink()
    node.load_tenant("acme", KEY_COUNT, VALUE_SIZE_BYTES)
    node.wait_for_empty_tail()
    has_cached = wait_until(
        lambda: sum(path.stat().st_size for path in directory.rglob("*.data")) > 1 << 20, 45
    )
    check_promise(has_cached, "the node has cached nothing 45 s after its disk got space")


@mark_known_issue("HG12")
def test_disk_that_fails_every_read_is_reported():
    node, [data_file] = start_store_on_faulty_files(node_count=1)
    data_file.has_read_errors, connection = True, node.open_connection()

    def read_key_and_problems():
        assert connection.get_key("acme", f"key-{random.randrange(KEY_COUNT)}")[0] == 200
        return list_problems(node, "cache")

    is_reported = wait_until(read_key_and_problems, 40)
    failure_count = int(node.sum_metric("logkv_cache_corrupt_reads_total"))
    assert is_reported or failure_count, "no read has reached the disk"
    check_promise(is_reported, f"no problem is reported after {failure_count} failed reads")
