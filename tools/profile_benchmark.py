"""Runs `logkv bench`, and prints where its threads and its requests spend their time.

It has three sources, all on Linux: the scheduler's counters of each thread, `perf` samples of the
kernel's call stacks, and the `Server-Timing` headers of HTTP requests that it adds to the load.
"""

import argparse
import json
import re
import statistics
import subprocess
import tempfile
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.client import HTTPConnection
from itertools import pairwise
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

SAMPLES_PER_S = 49
PROBE_INTERVAL_S = 0.02
PROBE_CONNECTION_COUNT = 6
MIN_PRINTED_CORES = 0.15
# The first pattern that matches a function in the kernel's stack classifies the sample.
KERNEL_CATEGORIES = {
    "net": re.compile(r"tcp_|sock_|net_rx"),
    "file": re.compile(r"shmem_|vfs_|io_uring|blk_"),
    "mem": re.compile(r"page_fault|madvise|mmap|munmap"),
    "sched": re.compile(""),
}

# By thread ID: the pool, and the nanoseconds that it has run and has waited for a core.
Snapshot = dict[int, tuple[str, int, int]]
Stages = dict[str, float]


def list_process_roles(cluster: dict[str, Any], generator_pid: int) -> dict[int, str]:
    """Returns the role of each process by its ID."""
    roles = {generator_pid: "load", cluster["bucket"]["pid"]: "bucket"}
    roles |= {process["pid"]: "seq" for process in cluster["sequencers"]}
    return roles | {process["pid"]: "node" for process in cluster["compute_nodes"]}


def read_thread_times(roles: dict[int, str]) -> Snapshot:
    """Reads the scheduler's counters of the threads of the processes in `roles`."""
    snapshot = {}
    for pid, role in roles.items():
        for task in Path(f"/proc/{pid}/task").glob("*"):
            with suppress(FileNotFoundError, ProcessLookupError):
                run_ns, wait_ns, _ = map(int, (task / "schedstat").read_text().split())
                pool = f"{role}/{(task / 'comm').read_text().strip()}"
                snapshot[int(task.name)] = (pool, run_ns, wait_ns)
    return snapshot


def sum_pool_cores(snapshots: list[Snapshot], seconds: list[int]) -> dict[str, list[float]]:
    """Returns each pool's mean numbers of running and of runnable threads in `seconds`."""
    cores: dict[str, list[float]] = defaultdict(lambda: [0.0, 0.0])
    for second in seconds:
        for thread_id, (pool, *times_ns) in snapshots[second + 1].items():
            _, *previous_times_ns = snapshots[second].get(thread_id, (pool, 0, 0))
            for index in range(2):
                cores[pool][index] += (
                    (times_ns[index] - previous_times_ns[index]) / 1e9 / len(seconds)
                )
    return cores


def send_probes(cluster: dict[str, Any], index: int, method: str, end: float) -> list[Stages]:
    """Repeats one request until `end`, and returns the stages of each success."""
    nodes = cluster["compute_nodes"]
    connection = HTTPConnection(urlsplit(nodes[index % len(nodes)]["url"]).netloc, timeout=30)
    headers = {"Authorization": f"Bearer {cluster['admin_token']}"}
    path, body = f"/v1/tenants/probe-{index // len(nodes)}/keys/key", b"x" * 1024
    probes = []
    while time.monotonic() < end:
        start = time.monotonic()
        connection.request(method, path, body if method == "PUT" else None, headers)
        response = connection.getresponse()
        response.read()
        duration_ms = (time.monotonic() - start) * 1000
        if response.status == 200:
            pairs = re.findall(r"(\w+);dur=([\d.]+)", response.headers["Server-Timing"])
            stages = {name: float(value) for name, value in pairs}
            probes.append(stages | {"outside": duration_ms - stages["total"], "total": duration_ms})
        time.sleep(PROBE_INTERVAL_S)
    return probes


def format_mean_stages(probes: list[Stages]) -> str:
    """Returns the largest mean durations of `probes`."""
    sums: dict[str, float] = defaultdict(float)
    for stages in probes:
        for name, duration_ms in stages.items():
            sums[name] += duration_ms / len(probes)
    largest = sorted(sums.items(), key=lambda item: -item[1])[:5]
    return " ".join(f"{name} {duration_ms:.1f}" for name, duration_ms in largest)


def classify_samples(path: Path, pools: dict[int, str]) -> dict[str, Counter[str]]:
    """Counts the samples in `path` by pool and category."""
    command = ["perf", "script", "-i", str(path), "-F", "tid,ip,sym"]
    output = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    counts: dict[str, Counter[str]] = defaultdict(Counter)
    for sample in output.strip().split("\n\n"):
        thread_id, _, stack = sample.strip().partition("\n")
        categories = (name for name, pattern in KERNEL_CATEGORIES.items() if pattern.search(stack))
        counts[pools.get(int(thread_id), "")][next(categories) if stack else "user"] += 1
    return counts


def print_profile(
    report: dict[str, Any],
    snapshots: list[Snapshot],
    samples: dict[str, Counter[str]],
    probes: dict[str, list[Stages]],
) -> None:
    """Prints the latencies, the pools' cores and the probes' stages."""
    print(f"{report['violation_count']} violations; success, p50 p90 p99 max ms:")
    for name in ("get", "scan", "write", "watch_after_ack"):
        figures = report["operations"][name]
        latencies = (f"{figures[f'{field}_ms']:.1f}" for field in ("p50", "p90", "p99", "max"))
        print(name, f"{figures['success_ratio']:.4f}", *latencies)
    # The period between two snapshots overlaps two seconds of the report.
    series = (value or 0 for value in report["series"]["get"]["p99_ms"])
    p99_ms = [max(pair) for pair in pairwise(series)][: len(snapshots) - 1]
    seconds = sorted(range(len(p99_ms)), key=lambda second: p99_ms[second])
    split_index = len(seconds) * 9 // 10
    periods = seconds[:split_index], seconds[split_index:]
    print(f"get p99 of the median period {statistics.median(p99_ms):.1f}; worst, second:ms")
    print(*(f"{second}:{p99_ms[second]:.0f}" for second in sorted(periods[1])))
    steal_ms = [sample["steal_time_ms"] for sample in report["cluster"]["samples"]]
    print(
        "steal cores", *(f"{statistics.mean(steal_ms[i] for i in p) / 1000:.2f}" for p in periods)
    )
    print("threads; running runnable in the best 90% | worst 10% of seconds; % user", end=" ")
    print(*KERNEL_CATEGORIES)
    typical, worst = (sum_pool_cores(snapshots, period) for period in periods)
    thread_counts = Counter(pool for pool, _, _ in snapshots[len(snapshots) // 2].values())
    for pool in sorted(typical):
        if max(typical[pool][0], worst[pool][0]) >= MIN_PRINTED_CORES:
            cores = (" ".join(f"{value:.1f}" for value in each[pool]) for each in (typical, worst))
            counts = samples[pool]
            shares = (
                100 * counts[name] / (counts.total() or 1) for name in ("user", *KERNEL_CATEGORIES)
            )
            print(f"{pool} {thread_counts[pool]}; {' | '.join(cores)};", *map(round, shares))
    for method, results in probes.items():
        results.sort(key=lambda stages: stages["total"])
        print(method, "best 90%:", format_mean_stages(results[: len(results) * 9 // 10]))
        print(method, "worst 1%:", format_mean_stages(results[len(results) * 99 // 100 :]))


def profile_benchmark(command: list[str], directory: Path) -> None:
    """Runs `command`, and measures from the start of the run that it reports on standard error."""
    with (directory / "report.json").open("w") as output:
        process = subprocess.Popen(command, stdout=output, stderr=subprocess.PIPE, text=True)
    assert process.stderr
    lines = []
    for line in process.stderr:
        lines.append(line)
        if progress := re.match(r"run: (\d+) of (\d+) s", line):
            break
    else:
        raise SystemExit("".join(lines))
    threading.Thread(target=process.stderr.read).start()
    first_second, duration_s = int(progress[1]), int(progress[2])
    start = time.monotonic() - first_second
    cluster = json.loads((directory / "data/cluster.json").read_text())
    roles = list_process_roles(cluster, process.pid)
    perf_command = ["perf", "record", "-q", "-a", "-g", "--kernel-callchains", "-e", "cpu-clock"]
    perf_command += ["-F", str(SAMPLES_PER_S), "-o", str(directory / "perf.data")]
    perf = subprocess.Popen([*perf_command, "sleep", str(duration_s - first_second - 1)])
    snapshots = []
    with ThreadPoolExecutor(2 * PROBE_CONNECTION_COUNT) as executor:
        futures = {
            method: [
                executor.submit(send_probes, cluster, index, method, start + duration_s - 1)
                for index in range(PROBE_CONNECTION_COUNT)
            ]
            for method in ("GET", "PUT")
        }
        for second in range(first_second, duration_s):
            time.sleep(max(0, start + second - time.monotonic()))
            snapshots.append(read_thread_times(roles))
    process.wait()
    perf.wait()
    report = json.loads((directory / "report.json").read_text())
    del report["series"]["get"]["p99_ms"][:first_second]
    del report["cluster"]["samples"][:first_second]
    pools = {thread_id: pool for each in snapshots for thread_id, (pool, _, _) in each.items()}
    probes = {
        method: [stages for future in results for stages in future.result()]
        for method, results in futures.items()
    }
    print(f"Seconds count from second {first_second} of the run.")
    print_profile(report, snapshots, classify_samples(directory / "perf.data", pools), probes)


def main() -> None:
    """Profiles the benchmark that the arguments describe."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="a release build of logkv")
    parser.add_argument("options", nargs=argparse.REMAINDER, help="options of `logkv bench`")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        command = [arguments.binary, "bench", "--json", "--data-dir", f"{directory}/data"]
        profile_benchmark(command + arguments.options, Path(directory))


if __name__ == "__main__":
    main()
