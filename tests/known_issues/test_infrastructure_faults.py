"""Faults of the bucket, a cache disk and a name server."""

import os
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from name_servers import start_name_servers
from outcomes import check_promise, mark_known_issue
from proxies import SlowLink, TcpProxy
from stallable_file import StallableFile
from store import StandInStore, start_minio_store, start_store, start_thread, wait_until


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


@mark_known_issue("H9")
def test_store_runs_while_first_name_server_is_down():
    """Each lookup then takes 5 s, which is also the timeout for connecting to the bucket."""
    timeout_s, first_server = 30, start_name_servers()[0]
    # This profile only shortens the time until every connection has been cancelled.
    store = StandInStore("degraded")
    store.variables["AWS_ENDPOINT_URL"] = f"http://s3.logkv.test:{store.bucket.port}"
    store.add_sequencer("--shards=2")
    node = store.add_node()
    store.add_standby()
    commit_times = []

    def write_continuously():
        connection = node.open_connection()
        while True:
            if connection.put_key("acme", "key")[0] == 200:
                commit_times.append(time.monotonic())
            time.sleep(0.02)

    for _ in range(4):
        start_thread(write_continuously)
    assert wait_until(lambda: len(commit_times) > 40, 60), "writes fail before the fault"
    first_server.is_up = False
    has_stopped = wait_until(lambda: time.monotonic() - commit_times[-1] > timeout_s, 180)
    check_promise(not has_stopped, f"no write succeeded for {timeout_s} s")


@mark_known_issue("H10")
def test_stalled_cache_disk_fails_no_read_through_other_nodes():
    """No disk operation has a timeout, so the node stays a replica and answers no read."""
    tenants, key_count, stall_duration_s = [f"tenant-{index}" for index in range(12)], 800, 40
    store = StandInStore()
    store.add_sequencer("--shards=3")
    faulty_node, *healthy_nodes = store.add_nodes(3, memory_size="32MiB")
    faulty_node.stop_process()
    data_file = StallableFile(next(faulty_node.cache_directory.glob("*/0.data")))
    faulty_node.start_process()
    faulty_node.wait_until_ready()

    def load_tenant(tenant):
        for start in range(0, key_count, 100):
            values = {str(index): os.urandom(4000).hex() for index in range(start, start + 100)}
            healthy_nodes[0].write_values(tenant, values)

    def count_failed_gets(executor):
        gets = [
            executor.submit(
                node.open_connection().get_key, tenant, str(random.randrange(key_count))
            )
            for node in healthy_nodes
            for tenant in tenants
        ]
        return sum(get.result()[0] != 200 for get in gets)

    with ThreadPoolExecutor(24) as executor:
        list(executor.map(load_tenant, tenants))
        time.sleep(20)
        assert count_failed_gets(executor) == 0, "a get failed before the stall"
        data_file.is_stalled, deadline = True, time.monotonic() + stall_duration_s
        while time.monotonic() < deadline:
            count_failed_gets(executor)
            time.sleep(1)
        failure_count = count_failed_gets(executor)
    message = f"{stall_duration_s} s into the stall, {failure_count} of 24 gets failed"
    check_promise(failure_count == 0, message)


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


@mark_known_issue("RX5")
def test_flush_completes_on_link_of_10_mbit():
    """The tail needs 32 s of the link. Its files share the link, and time out together."""
    timeout_s, store = 160, StandInStore()
    link = SlowLink(store.bucket.port, bytes_per_s=1_250_000)
    store.add_sequencer()
    node = store.add_node(AWS_ENDPOINT_URL=link.url)
    time.sleep(7)
    transactions = [{str(index): os.urandom(250_000).hex()} for index in range(80)]
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(lambda values: node.write_values("acme", values), transactions))
    check_promise(
        wait_until(lambda: node.get_status()["tail_record_count"] == 0, timeout_s, interval_s=1),
        f"a tail of 40 MB is not indexed after {timeout_s} s",
    )
