"""Faults of the bucket."""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from outcomes import check_promise, mark_known_issue
from proxies import TcpProxy
from store import start_minio_store, start_store, start_thread, wait_until


@mark_known_issue("H8")
def test_reads_at_current_time_leave_reserve_of_full_bucket():
    """Each such read commits a small segment, and any small create spends the reserve."""
    store, node = start_store(tmpfs_size="24m")
    store.add_standby()
    token = node.create_token("tenant-0", "read")
    has_reserve = wait_until(lambda: store.get_bucket_counter("reserve", "object_count") == 64, 30)
    assert has_reserve, "the reserve is incomplete"
    is_full = threading.Event()

    def fill_bucket(tenant):
        connection = node.open_connection()
        while not is_full.is_set():
            if b"the bucket is full" in connection.put_key(tenant, "key", os.urandom(4000))[1]:
                is_full.set()

    def read_at_current_time(interval_s):
        connection, deadline = node.open_connection(token), time.monotonic() + 45
        while time.monotonic() < deadline:
            time.sleep(interval_s)
            connection.get_key("tenant-0", "key", "?as_of_time=-0s")

    with ThreadPoolExecutor(40) as executor:
        list(executor.map(fill_bucket, [f"tenant-{index}" for index in range(40)]))
        assert node.open_connection().get_key("tenant-0", "key")[0] == 200, "no latest read"
        list(executor.map(read_at_current_time, [0.02 + index * 0.005 for index in range(20)]))
    time.sleep(25)
    status, body = node.open_connection().get_key("tenant-0", "key")
    check_promise(status == 200, f"25 s after the reads, a latest get returned {status} {body}")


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
