"""Runs `logkv bench`, and prints a timeline of what the nodes read, write and keep in memory.

The options after BINARY are those of `logkv bench`, apart from `--json` and `--data-dir`. Negative
times are the load phase and the settle time. Latencies are the median and the highest of the
seconds' p99. Each cause of reads has its count and its MB in a second.
"""

import argparse
import contextlib
import json
import re
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from itertools import pairwise
from pathlib import Path
from typing import Any
from urllib.request import ProxyHandler, build_opener

Sample = tuple[float, defaultdict[str, float]]

READ_COUNTER = re.compile(r'cache_disk_reads_total(\{cause="(\w+)",file="(\w+)"\})')
MEMORY_SHARES = ["rows", "leaves", "past_rows", "objects", "footers", "blocks"]
MIN_PRINTED_READS_PER_S = 50


def collect_sample(cluster_file: Path) -> Sample:
    """Returns the time, and the sum of each metric of the compute nodes."""
    sums: defaultdict[str, float] = defaultdict(float)
    for node in json.loads(cluster_file.read_text())["compute_nodes"]:
        with build_opener(ProxyHandler({})).open(f"{node['url']}/metrics", timeout=5) as response:
            metrics = re.findall(r"^logkv_(\S+) ([\d.]+)$", response.read().decode(), re.MULTILINE)
        for name, value in metrics:
            sums[name] += float(value)
        status = Path(f"/proc/{node['pid']}/status").read_text()
        resident_mib = int(status.split("VmHWM:")[1].split()[0]) >> 10
        sums["max_resident_mib"] = max(sums["max_resident_mib"], resident_mib)
        sums["node_count"] += 1
    return time.time(), sums


def run_benchmark(binary: str, options: list[str]) -> tuple[Any, list[Sample]]:
    """Returns the report, and the samples with times from the start of the run."""
    samples, start_time = [], None
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name:
        directory = Path(name)
        report_path, progress_path = directory / "report.json", directory / "progress"
        command = [binary, "bench", "--json", f"--data-dir={directory / 'data'}", *options]
        with (
            report_path.open("w") as report_file,
            progress_path.open("w") as progress_file,
            subprocess.Popen(command, stdout=report_file, stderr=progress_file) as process,
        ):
            while process.poll() is None:
                time.sleep(1)
                # The nodes do not answer before their start and after their exit.
                with contextlib.suppress(OSError):
                    samples.append(collect_sample(directory / "data/cluster.json"))
                if start_time is None and "run: " in progress_path.read_text():
                    start_time = time.time() - 1
        if start_time is None:
            sys.exit(f"logkv bench exited before the run: {progress_path.read_text()[-1000:]}")
        samples = [(sample_time - start_time, sums) for sample_time, sums in samples]
        return json.loads(report_path.read_text()), samples


def format_interval(series: Any, first: Sample, last: Sample) -> str:
    """Returns the row of the time between two samples."""
    (start_s, first_sums), (end_s, sums) = first, last

    def get_rate(name: str, unit: float = 1) -> int:
        return round((sums[name] - first_sums[name]) / (end_s - start_s) / unit)

    def format_operation(name: str) -> str:
        seconds = slice(max(0, round(start_s)), max(0, round(end_s)))
        latencies = [value for value in series[name]["p99_ms"][seconds] if value] or [0]
        failure_count = sum(series[name]["failure_count"][seconds])
        return f"{name} {statistics.median(latencies):.1f}/{max(latencies):.0f} ms" + (
            f" {failure_count} failed" if failure_count else ""
        )

    operations = [format_operation(name) for name in ["get", "write"] if name in series]
    reads = [
        f"{match[2][:4]}.{match[3][:4]} {get_rate(match[0])}/"
        f"{get_rate(f'cache_disk_read_bytes_total{match[1]}', 1e6)}"
        for match in map(READ_COUNTER.fullmatch, sorted(sums))
        if match and get_rate(match[0]) >= MIN_PRINTED_READS_PER_S
    ]
    sizes = [sums[f'cache_memory_share_bytes{{cache="{name}"}}'] for name in MEMORY_SHARES]
    sizes.append(sums["allocated_memory_bytes"])
    node_count = sums["node_count"]
    columns = [
        f"{start_s:4.0f}",
        *operations,
        " ".join(reads),
        get_rate("cache_disk_written_bytes_total", 1e6),
        f"{get_rate('cache_row_misses_total')} {get_rate('cache_misses_total')}",
        " ".join(str(round(size_bytes / node_count) >> 20) for size_bytes in sizes),
        round(sums["max_resident_mib"]),
        round(sums["cache_disk_queue_depth"] / node_count),
        round(sums["index_state_lag_ratio"] / node_count, 2),
    ]
    return " | ".join(map(str, columns))


def main() -> None:
    """Prints the timeline, and then the totals."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--interval-s", type=int, default=10)
    parser.add_argument("binary")
    parser.add_argument("options", nargs=argparse.REMAINDER)
    arguments = parser.parse_args()
    report, samples = run_benchmark(arguments.binary, arguments.options)
    print(
        "second | p99 | reads | written MB/s | row and bucket misses/s | "
        f"MiB of {', '.join(MEMORY_SHARES)} and heap | highest resident MiB | depth | lag"
    )
    for first, last in pairwise(samples[:: arguments.interval_s]):
        print(format_interval(report["series"], first, last))
    for name, operation in report["operations"].items():
        print(f"{name}: success {operation['success_ratio']:.4f}, p99 {operation['p99_ms']} ms")
    for name in ["passed", "violation_count", "problems"]:
        print(f"{name}: {json.dumps(report[name])}")
    cluster = report["cluster"]
    cores = {name: role["cpu_cores"] for name, role in cluster["roles"].items()}
    for figures in [cores | {"steal": cluster["steal_cores"]}, cluster["disk"] or {}]:
        print(", ".join(f"{name} {value:.3g}" for name, value in figures.items() if value))


if __name__ == "__main__":
    main()
