"""Requests that fail after a fault has been detected, or has ended."""

import asyncio
import json
import os
import re
import signal
import subprocess
import time
from contextlib import suppress
from pathlib import Path

from hosts import Network, run_shell
from outcomes import check_promise, mark_known_issue
from store import ADMIN_TOKEN, StandInStore, get_binary, start_store, wait_until

UNIFORM_GETS = """
duration = "25s"
settle_time = "10s"
operations = [{ kind = "get", rate_per_s = 1000, keys = "uniform" }]
limits = [{ operation = "get", min_success_ratio = 1.0 }]
data = { tenant_count = 1, key_count = 20_000, value_size_bytes = 4000, value_size_sigma = 0.0 }
"""


def run_gets_during_partition(lost_replica_count):
    """Returns the Rust client's failures. A new replica needs over 30 s to load the shard."""
    store = StandInStore(network=Network())
    store.add_sequencer("--shards=4")
    nodes = store.add_nodes(5, memory_size="256MiB")
    cluster = {"admin_token": ADMIN_TOKEN, "compute_nodes": [{"url": node.url} for node in nodes]}
    Path("cluster.json").write_text(json.dumps(cluster))
    Path("gets.toml").write_text(UNIFORM_GETS)
    output_path = Path("bench.log")
    command = [get_binary(), "bench", "--cluster=cluster.json", "--workload=gets.toml"]
    with output_path.open("w") as output_file:
        bench = subprocess.Popen(command, stdout=output_file, stderr=output_file)
    assert wait_until(lambda: "run:" in output_path.read_text(), 120), output_path.read_text()
    tenant = nodes[0].request_json("GET", "/v1/tenants")["tenants"][0]["tenant"]
    replicas = store.list_replicas(tenant)
    assert len(replicas) == 2, f"the shard has {len(replicas)} replicas"
    for node in nodes:
        if node not in replicas:
            port = f"host{node.host.ip_address.rpartition('.')[2]}"
            run_shell(f"tc qdisc add dev {port} root tbf rate 20mbit burst 64kb latency 20ms")
    for node in replicas[:lost_replica_count]:
        run_shell("ip link set eth0 down", node.host.command_prefix)
    bench.wait()
    report = output_path.read_text()
    assert " 0 violations; " in report.strip().rpartition("\n")[2], report
    return re.findall(r"(?m)^failures +(.*)", report)


@mark_known_issue("H20")
def test_partition_of_both_replicas_fails_no_get():
    failures = run_gets_during_partition(lost_replica_count=2)
    check_promise(not failures, "; ".join(failures))


class ScanClient:
    """An HTTP client that repeats a scan at once after an error or a timeout of 1 s."""

    REQUEST = (
        "GET /v1/tenants/acme/keys?limit=10000 HTTP/1.1\r\n"
        f"Host: node\r\nAuthorization: Bearer {ADMIN_TOKEN}\r\n\r\n"
    ).encode()

    def __init__(self, port, max_attempt_count):
        self.port, self.max_attempt_count = port, max_attempt_count

    async def send_attempt(self):
        reader, writer = await asyncio.open_connection("127.0.0.1", self.port, limit=1 << 20)
        try:
            writer.write(self.REQUEST)
            head = await reader.readuntil(b"\r\n\r\n")
            await reader.readexactly(int(re.search(rb"(?i)content-length: (\d+)", head)[1]))
            return head.split()[1] == b"200"
        finally:
            writer.close()

    async def send_scan(self, delay_s):
        """Returns whether the first attempt succeeded."""
        await asyncio.sleep(delay_s)
        for index in range(self.max_attempt_count):
            with suppress(OSError, EOFError, asyncio.TimeoutError):
                if await asyncio.wait_for(self.send_attempt(), 1):
                    return index == 0
        return False


async def run_scans_after_pause(max_attempt_count):
    """Returns the first attempts' success ratio from 5 to 15 s after a pause, at a load of 65%."""
    _, node = start_store()
    for index in range(20):
        node.write_values("acme", {f"key-{index}-{row}": "v" * 20 for row in range(500)})
    core = max(os.sched_getaffinity(0))
    run_shell(f"taskset --all-tasks --pid --cpu-list {core} {node.child.pid} > /dev/null")
    client, start_time = ScanClient(node.port, max_attempt_count), time.monotonic()
    for _ in range(30):
        assert all(await asyncio.gather(*(client.send_attempt() for _ in range(8))))
    rate_per_s = 0.65 * 30 * 8 / (time.monotonic() - start_time)
    loop = asyncio.get_running_loop()
    loop.call_later(4, node.child.send_signal, signal.SIGSTOP)
    loop.call_later(10, node.child.send_signal, signal.SIGCONT)
    scans = (client.send_scan(index / rate_per_s) for index in range(int(30 * rate_per_s)))
    results = await asyncio.gather(*scans)
    assert all(results[: int(2 * rate_per_s)]), "scans failed before the pause"
    later_results = results[int(15 * rate_per_s) : int(25 * rate_per_s)]
    return sum(later_results) / len(later_results)


@mark_known_issue("H21")
def test_http_retries_do_not_sustain_overload_after_pause():
    success_ratio = asyncio.run(run_scans_after_pause(max_attempt_count=20))
    check_promise(success_ratio > 0.5, f"{success_ratio:.0%} of the first attempts succeeded")
