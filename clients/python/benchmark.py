"""Times the client against a running cluster.

Usage: python clients/python/benchmark.py logkv-data/cluster.json
"""

import asyncio
import json
import os
import random
import statistics
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import logkv

KEY_COUNT = 100_000
VALUE_SIZE_BYTES = 100
SEQUENTIAL_GET_COUNT = 5000
TASK_COUNT = 256


def report_rate(name: str, run_operations: Callable[[], int]) -> None:
    """Prints the rate and the client CPU time of `run_operations`, which returns its count."""
    start_time, start_cpu_time = time.perf_counter(), time.process_time()
    count = run_operations()
    duration, cpu_time = time.perf_counter() - start_time, time.process_time() - start_cpu_time
    print(f"{name:24}{count / duration:>10,.0f}/s{cpu_time / count * 1e6:>8.1f} us of CPU each")


def time_sequential_gets(client: logkv.Client, values: dict[str, bytes]) -> int:
    """Prints the latency of one get at a time."""
    latencies_ms = []
    for key in random.sample(list(values), SEQUENTIAL_GET_COUNT):
        start_time = time.perf_counter()
        entry = client.get(key)
        latencies_ms.append((time.perf_counter() - start_time) * 1000)
        check_entries([entry], values)
    percentiles = statistics.quantiles(latencies_ms, n=100)
    print(f"{'get latency':24}p50 {percentiles[49]:.2f} ms, p99 {percentiles[98]:.2f} ms")
    return SEQUENTIAL_GET_COUNT


async def run_concurrent_gets(settings: dict[str, Any], values: dict[str, bytes]) -> int:
    """Reads every key from `TASK_COUNT` tasks that share a client."""
    keys = iter(values)
    async with logkv.AsyncClient(**settings) as client:

        async def read_keys() -> int:
            return check_entries([await client.get(key) for key in keys], values)

        return sum(await asyncio.gather(*(read_keys() for _ in range(TASK_COUNT))))


def check_entries(entries: list[logkv.Entry | None], values: dict[str, bytes]) -> int:
    """Returns the number of `entries`, after comparing each with `values`."""
    for entry in entries:
        if entry is None or entry.value != values[entry.key]:
            raise SystemExit(f"read {entry}, which was not written")
    return len(entries)


def run_benchmark(cluster_path: Path) -> None:
    """Writes `KEY_COUNT` keys to a new tenant, and reads them in each way."""
    cluster = json.loads(cluster_path.read_text())
    settings: dict[str, Any] = {
        "endpoint": [node["url"] for node in cluster["compute_nodes"]],
        "token": cluster["admin_token"],
        "tenant": f"python-benchmark-{os.urandom(4).hex()}",
    }
    values = {f"key/{index:08}": os.urandom(VALUE_SIZE_BYTES) for index in range(KEY_COUNT)}
    with logkv.Client(**settings) as client:
        report_rate("put_many", lambda: len(client.put_many(values)))
        report_rate("get_many", lambda: check_entries([*client.get_many(values).values()], values))
        report_rate("scan", lambda: check_entries(list(client.scan()), values))
        report_rate("history", lambda: sum(1 for _ in client.history()))
        report_rate("get, one at a time", lambda: time_sequential_gets(client, values))
    name = f"get, {TASK_COUNT} asyncio tasks"
    report_rate(name, lambda: asyncio.run(run_concurrent_gets(settings, values)))


if __name__ == "__main__":
    if len(sys.argv) != 2:
        raise SystemExit(__doc__)
    run_benchmark(Path(sys.argv[1]))
