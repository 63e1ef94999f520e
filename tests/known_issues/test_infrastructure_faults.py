"""Faults of the bucket."""

import contextlib
import itertools
import os
import signal
import threading
import time

from outcomes import check_promise, mark_known_issue
from proxies import TcpProxy
from store import FAILING_INDEX_PUTS, start_minio_store, start_store, start_thread, wait_until


@mark_known_issue("H8")
def test_shorter_retention_frees_bucket_that_filled_before_first_flush():
    """The snapshot of 4 MB that would replace the segments does not fit."""
    store, node = start_store("--shards=1", profile="instant", tmpfs_size="16m")
    has_reserve = wait_until(lambda: store.get_bucket_counter("reserve", "object_count") == 64, 30)
    assert has_reserve, "the reserve is incomplete"
    store.set_bucket_faults(FAILING_INDEX_PUTS)
    connection, keys = node.open_connection(), itertools.cycle("abcdefgh")

    def write_value():
        return connection.put_key("acme", next(keys), os.urandom(500_000))[0] == 200

    assert wait_until(lambda: not write_value(), 60, interval_s=0), "the bucket did not fill"
    store.set_bucket_faults([])
    time.sleep(15)
    node.set_retention(5)
    check_promise(wait_until(write_value, 120, interval_s=1), "writes are still refused")


@mark_known_issue("H8")
def test_latest_reads_outlast_sequencer_in_full_bucket_whose_deletions_free_nothing():
    """The claim of a successor does not fit, and the reserve cannot be released for it."""
    store, node = start_store("--shards=1", profile="instant", tmpfs_size="16m")
    assert node.open_connection().put_key("acme", "key")[0] == 200
    has_reserve = wait_until(lambda: store.get_bucket_counter("reserve", "object_count") == 64, 30)
    assert has_reserve, "the reserve is incomplete"
    store.set_bucket_faults([{"method": "DELETE", "action": "fail"}])
    with contextlib.suppress(OSError):
        (store.objects_directory.parent / "filler").write_bytes(bytes(16 << 20))

    def read_latest_value():
        return node.open_connection().get_key("acme", "key")[0] == 200

    assert node.open_connection().put_key("acme", "other")[0] != 200, "the bucket is not full"
    assert read_latest_value(), "the first sequencer serves no latest read"
    store.sequencers[0].stop_process()
    store.sequencers[0].start_process()
    check_promise(wait_until(read_latest_value, 30, interval_s=1), "latest reads fail")


class InterruptedLink(TcpProxy):
    """Once `sequencer` is set, pauses it in the middle of a marked upload, and falls silent."""

    def __init__(self, target_port):
        self.sequencer, self.has_failed = None, threading.Event()
        super().__init__(target_port)

    def forward_bytes(self, data, destination, is_request):
        if self.has_failed.is_set():
            threading.Event().wait()
        if self.sequencer and is_request and (offset := data.find(b"marker" * 100)) >= 0:
            self.sequencer.child.send_signal(signal.SIGSTOP)
            self.has_failed.set()
            data = data[: offset + 100]
        destination.sendall(data)


@mark_known_issue("H15")
def test_partial_upload_to_minio_does_not_block_failover():
    """MinIO locks the name of a conditional PUT before it reads the body, so the seal waits."""
    timeout_s = 20
    store, minio_port = start_minio_store()
    link = InterruptedLink(minio_port)
    active_sequencer, node = store.add_sequencer(AWS_ENDPOINT_URL=link.url), store.add_node()
    store.add_standby()
    link.sequencer = active_sequencer
    start_thread(node.open_connection().put_key, "acme", "large", b"marker" * 20_000)
    assert link.has_failed.wait(20), "the sequencer has uploaded no segment"
    check_promise(node.wait_for_write(timeout_s), f"no write succeeded for {timeout_s} s")


@mark_known_issue("R2I3")
def test_node_joins_while_bucket_fails_puts_and_deletions():
    """Neither side can make the change by which a first handshake tells a clone apart."""
    store, node = start_store(profile="instant")
    assert node.open_connection().put_key("acme", "key")[0] == 200
    is_idle = wait_until(lambda: store.get_bucket_counter("index", "object_count") > 0, 60)
    assert is_idle, "the write is not indexed"
    time.sleep(5)
    store.set_bucket_faults([{"method": method, "action": "fail"} for method in ("PUT", "DELETE")])
    new_node = store.start_node()
    time.sleep(10)
    status = new_node.open_connection().get_key("acme", "key")[0]
    assert node.open_connection().get_key("acme", "key")[0] == 200, "the sequencer has stopped"
    check_promise(status == 200, f"the new node answers a get with {status}")
