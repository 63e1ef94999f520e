"""Measures the feed of all tenants: its lag under load, its catch-up, and each interface's rate.

It starts a cluster in /dev/shm and writes to it with `logkv bench`. The lag of a transaction is the
time from its commit time, which precedes its upload, until `logkv changes --json` has printed it.
"""

import argparse
import contextlib
import json
import os
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[2]
PARTITION_COUNT = 8
COMMIT_TIME = re.compile(rb'"commit_time":"([^"]+)"')
PYTHON_CONSUMER = """import sys, logkv
feed = logkv.Client().changes(sys.argv[1], after=int(sys.argv[2]), through=int(sys.argv[3]))
print(sum(1 for _ in feed))"""
TYPESCRIPT_CONSUMER = """import { Client } from "logkv";
const [partition, after, through] = process.argv.slice(1);
const feed = await new Client().changes({ partition, after: +after, through: +through });
let count = 0;
while (!feed.isFinished) count += (await feed.readBatch()).length;
console.log(count);"""
WORKLOAD = """operations = [{{ kind = "write", rate_per_s = {rate} }}]
[data]
tenant_count = 40_000
tenant_skew = 0.9
key_count = 200_000
value_size_bytes = 1024
value_size_sigma = 1.0
"""


@contextlib.contextmanager
def run_process(command: list[Any], **options: Any) -> Iterator[subprocess.Popen[bytes]]:
    """Terminates the process on exit."""
    with subprocess.Popen(command, **options) as process:
        try:
            yield process
        finally:
            process.terminate()


def fetch_text(url: str) -> str:
    """Sends a GET with the admin token."""
    headers = {"Authorization": f"Bearer {os.environ['LOGKV_TOKEN']}"}
    with urllib.request.urlopen(urllib.request.Request(url, headers=headers)) as response:
        return str(response.read().decode())


class Benchmark:
    """The measurements on one cluster."""

    def __init__(self, binary: Path, urls: list[str]) -> None:
        self.binary, self.urls = binary, urls

    def get_txid(self) -> int:
        """Returns the committed txid."""
        return int(json.loads(fetch_text(f"{self.urls[0]}/v1/status"))["committed_txid"])

    def count_downloads(self) -> int:
        """Returns the segments that the nodes have read for feeds."""
        metrics = "".join(fetch_text(f"{url}/metrics") for url in self.urls)
        pattern = r'^logkv_fetched_segments_total\{lane="\w+_feeds"\} (\d+)'
        return sum(map(int, re.findall(pattern, metrics, re.MULTILINE)))

    def follow_partition(self, index: int, duration_s: float) -> list[tuple[float, int]]:
        """Returns the lag of the first transaction of each read, and that read's transactions."""
        command = [self.binary, "changes", "--json", "--partition", f"{index}/{PARTITION_COUNT}"]
        samples, end = [], time.time() + duration_s
        with run_process(command, stdout=subprocess.PIPE, pipesize=1 << 20) as process:
            while time.time() < end and process.stdout:
                chunk = os.read(process.stdout.fileno(), 1 << 20)
                if match := COMMIT_TIME.search(chunk):
                    lag_s = time.time() - datetime.fromisoformat(match[1].decode()).timestamp()
                    samples.append((lag_s, chunk.count(b"\n")))
        return samples

    def measure_lag(self, duration_s: float) -> None:
        """Follows all partitions, and prints their rate and lag."""
        with ThreadPoolExecutor(PARTITION_COUNT) as pool:
            indexes, durations = range(PARTITION_COUNT), [duration_s] * PARTITION_COUNT
            partitions = pool.map(self.follow_partition, indexes, durations)
        samples = sorted(sample for partition in partitions for sample in partition)
        lags = [lag_s for lag_s, count in samples for _ in range(count)]
        p50, p99 = (lags[int(share * len(lags))] for share in (0.5, 0.99))
        print(
            f"live: {len(lags) / duration_s:,.0f}/s, {self.count_downloads()} downloads, ", end=""
        )
        print(f"lag p50 {p50:.3f} s, p99 {p99:.3f} s, max {lags[-1]:.3f} s", flush=True)

    def count_range(self, interface: str, partition: str, after: int, through: int) -> int:
        """Returns the transactions that a new process reads through `interface`."""
        count_lines = "| grep -c '{\"txid'"
        query = f"partition={partition}&after={after}&through={through}"
        options = f"--json --partition {partition} --after {after} --through {through}"
        header, arguments = (
            "Authorization: Bearer $LOGKV_TOKEN",
            [partition, f"{after}", f"{through}"],
        )
        url = f"{self.urls[int(partition.split('/')[0]) % len(self.urls)]}/v1/changes?{query}"
        command = {
            "cli": ["sh", "-c", f"{self.binary} changes {options} {count_lines}"],
            "http": ["sh", "-c", f'curl -sN -H "{header}" "{url}" {count_lines}'],
            "python": [sys.executable, "-c", PYTHON_CONSUMER, *arguments],
            "typescript": ["node", "--input-type=module", "-e", TYPESCRIPT_CONSUMER, *arguments],
        }[interface]
        directory = REPOSITORY / "clients/typescript"
        return int(subprocess.run(command, stdout=subprocess.PIPE, cwd=directory).stdout)

    def measure_range(self, interface: str, partition_count: int, after: int, through: int) -> None:
        """Reads all partitions at once, and prints their rate."""

        def count_partition(index: int) -> int:
            return self.count_range(interface, f"{index}/{partition_count}", after, through)

        start, download_count = time.monotonic(), self.count_downloads()
        with ThreadPoolExecutor(partition_count) as pool:
            count = sum(pool.map(count_partition, range(partition_count)))
        duration_s, download_count = (
            time.monotonic() - start,
            self.count_downloads() - download_count,
        )
        print(f"{interface} x {partition_count}: {count:,} in {duration_s:.2f} s, ", end="")
        print(f"{count / duration_s:,.0f}/s, {download_count} downloads", flush=True)


def main() -> None:
    """Runs every measurement."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=REPOSITORY / "target/release/logkv")
    parser.add_argument("--rate", type=int, default=120_000, help="writes per second")
    parser.add_argument("--duration", type=int, default=25, help="the seconds of the live feed")
    parser.add_argument("--interfaces", default="cli,http,python,typescript")
    parser.add_argument("up_options", nargs="*", help="after --")
    arguments = parser.parse_args()
    binary = arguments.binary.resolve()
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        command = [binary, "up", "--data-dir", directory, "--port", "0", *arguments.up_options]
        cluster = stack.enter_context(run_process(command, stdout=subprocess.DEVNULL))
        while not (path := directory / "cluster.json").exists() and cluster.poll() is None:
            time.sleep(0.1)
        description = json.loads(path.read_text())
        benchmark = Benchmark(binary, [node["url"] for node in description["compute_nodes"]])
        os.environ["LOGKV_ENDPOINT"] = ",".join(benchmark.urls)
        os.environ.update(LOGKV_TOKEN=description["admin_token"], LOGKV_TENANT="unused")
        (directory / "writes.toml").write_text(WORKLOAD.format(rate=arguments.rate))
        command = [binary, "bench", "--cluster", path, "--workload", directory / "writes.toml"]
        command += ["--duration", f"{arguments.duration + 20}s", "--json"]
        with run_process(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as load:
            time.sleep(12)
            after = benchmark.get_txid()
            benchmark.measure_lag(arguments.duration)
            through = benchmark.get_txid()
            print("beside the writes, ", end="")
            benchmark.measure_range("cli", PARTITION_COUNT, after, through)
            writes = json.loads(load.communicate()[0])["operations"]["write"]
        print("writes:", {name: writes[name] for name in ("success_ratio", "p50_ms", "p99_ms")})
        for interface in filter(None, arguments.interfaces.split(",")):
            benchmark.measure_range(interface, PARTITION_COUNT, after, through)
            benchmark.measure_range(interface, 1, after, after + (through - after) // 5)
            benchmark.measure_range(interface, 1, after, after + 10)


if __name__ == "__main__":
    main()
