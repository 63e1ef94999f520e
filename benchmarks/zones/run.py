"""Removes zones and nodes of a loaded cluster whose links to the bucket are slow.

Nine nodes in three zones hold a tenth of the live data in memory. Each zone has a generator with
a third of the tenants, which checks every answer and is never cut off. The caches are in
OUTPUT_DIRECTORY, which should be on a real disk. It needs Linux, root, iproute2 and the Python
client, which also sends a few gets from each zone, as does an HTTP client.
"""

import argparse
import json
import signal
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import replace
from datetime import datetime
from pathlib import Path
from statistics import median
from typing import Any

import network
from disks import mount_stoppable_disk
from report import BASELINE_S, Sample, Sizes, check_phase, format_timeline, list_seconds
from scenarios import SCENARIOS, Experiment

from cluster import CLIENTS, GENERATORS, NODES, SEQUENCERS, SPARE_NODES, Cluster

WORKLOAD_PATH = Path(__file__).resolve().parents[2] / "workloads/disk/slow_load.toml"
CLIENT_SCRIPT = Path(__file__).resolve().with_name("clients.py")
CLIENT_HOSTS = [host for hosts in CLIENTS.values() for host in hosts]
DATA = tomllib.loads(WORKLOAD_PATH.read_text())["data"]
ROW_BYTES = DATA["key_size_bytes"] + DATA["value_size_bytes"]
SETTLE_TIME_S = 15
# The time before the first scenario, and after each.
QUIET_TIME_S = 25


def _parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="\n".join(f"{name}: {scenario.__doc__}" for name, scenario in SCENARIOS.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("logkv", type=Path, help="the program")
    parser.add_argument("output_directory", type=Path, help="a new directory")
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS, metavar="scenario")
    parser.add_argument("--replicas", type=int, default=2)
    parser.add_argument("--load-time", type=float, default=180, help="seconds to load one node")
    parser.add_argument("--scale", type=float, default=1, help="multiplies data, memory and load")
    parser.add_argument(
        "--stop-time", type=float, default=0.05, help="seconds of a slow-down's stops"
    )
    return parser.parse_args()


def _start_generators(cluster: Cluster, cluster_file: Path, scale: float) -> float:
    """Load the data, and return the time at which the run starts."""
    cluster.start_process(CLIENT_HOSTS[0], ["load"], CLIENT_SCRIPT)
    if cluster.processes.pop(CLIENT_HOSTS[0]).wait():
        raise ChildProcessError(f"host {CLIENT_HOSTS[0]} could not write its keys")
    for index, host in enumerate(GENERATORS):
        options = {
            "cluster": cluster_file,
            "workload": WORKLOAD_PATH,
            "duration": "2h",
            "multiple": scale,
            "keys": int(DATA["key_count"] * scale),
            "settle-time": SETTLE_TIME_S,
            "threads": 1,
            "generator-index": index,
            "generator-count": len(GENERATORS),
            "rendezvous": "start",
        }
        arguments = (f"--{name}={value}" for name, value in options.items())
        cluster.start_process(host, ["bench", "--json", *arguments])

    def list_ready_times() -> list[float]:
        paths = (f"/v1/tenants/start/keys/{index}" for index in range(len(GENERATORS)))
        bodies = (cluster.fetch_path(NODES[0], path) for path in paths)
        return [datetime.fromisoformat(body.decode()).timestamp() for body in bodies if body]

    cluster.wait_until(lambda: len(list_ready_times()) == len(GENERATORS), "the load phase")
    start_time = max(list_ready_times()) + SETTLE_TIME_S
    for interface, hosts in CLIENTS.items():
        for host in hosts:
            cluster.start_process(host, [interface, f"--start-time={start_time}"], CLIENT_SCRIPT)
    return start_time


def _collect_samples(cluster: Cluster, start_time: float, end: threading.Event) -> list[Sample]:
    samples: list[Sample] = []
    with ThreadPoolExecutor() as executor:
        status, request = cluster.fetch_status(), executor.submit(cluster.fetch_status)
        while not end.wait(start_time + len(samples) - time.time()):
            if request.done():
                status, request = request.result(), executor.submit(cluster.fetch_status)
            byte_count = sum(map(network.count_downloaded_bytes, NODES + SPARE_NODES))
            samples.append(Sample(byte_count, status))
    return samples


def _run_scenarios(experiment: Experiment, names: list[str], start_time: float) -> bool:
    time.sleep(start_time + QUIET_TIME_S - BASELINE_S - time.time())
    earlier_counts = experiment.cluster.count_response_bytes()
    time.sleep(BASELINE_S)
    counts = experiment.cluster.count_response_bytes() - earlier_counts
    print(f"response bytes by the client's zone, before the first phase: {dict(counts)}")
    for name in names:
        try:
            SCENARIOS[name](experiment)
        except (TimeoutError, ChildProcessError, subprocess.TimeoutExpired) as error:
            print(f"MISSED {name} did not finish: {error}")
            return False
        time.sleep(QUIET_TIME_S)
    return True


def _read_stolen_seconds() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / 100


def _run_experiment(experiment: Experiment, arguments: argparse.Namespace, sizes: Sizes) -> bool:
    cluster, end = experiment.cluster, threading.Event()
    start_time = _start_generators(cluster, cluster.start_cluster(), arguments.scale)
    time.sleep(max(0, start_time - 1 - time.time()))
    for host in NODES + SPARE_NODES:
        network.limit_downloads(host, sizes.total_link_bytes_per_s / len(NODES))
    stolen_seconds = _read_stolen_seconds()
    with ThreadPoolExecutor() as executor:
        samples = executor.submit(_collect_samples, cluster, start_time, end)
        try:
            results = [_run_scenarios(experiment, arguments.scenarios, start_time)]
        finally:
            end.set()
    steal = (_read_stolen_seconds() - stolen_seconds) / (time.time() - start_time)
    cluster.stop_processes(GENERATORS + CLIENT_HOSTS, signal.SIGINT)

    directory = cluster.output_directory

    def read_reports(hosts: list[int]) -> list[dict[str, Any]]:
        return [json.loads((directory / f"{host}.out").read_text()) for host in hosts]

    reports = read_reports(GENERATORS)
    seconds = list_seconds(reports, samples.result())
    (directory / "timeline.txt").write_text(format_timeline(seconds) + "\n")
    (directory / "statuses.json").write_text(json.dumps([second.status for second in seconds]))
    # A fault also delays the requests of the previous second.
    starts = [int(phase.start_time - start_time) - 1 for phase in experiment.phases]
    baseline_ms = median(second.get_p99_ms for second in seconds[: starts[0]][-BASELINE_S:])
    for phase, start, stop in zip(experiment.phases, starts, [*starts[1:], None], strict=True):
        results.append(check_phase(phase, seconds[start:stop], baseline_ms, sizes))
    early_failure_count = sum(second.failure_counts.total() for second in seconds[: starts[0]])
    for interface, hosts in CLIENTS.items():
        seconds = list_seconds(read_reports(hosts), samples.result())
        (directory / f"timeline-{interface}.txt").write_text(format_timeline(seconds) + "\n")
        baseline_ms = median(second.get_p99_ms for second in seconds[: starts[0]][-BASELINE_S:])
        for phase, start, stop in zip(experiment.phases, starts, [*starts[1:], None], strict=True):
            if not phase.is_cold_start:
                limits = replace(phase, name=f"{phase.name} ({interface})", max_download_ratio=None)
                results.append(check_phase(limits, seconds[start:stop], baseline_ms, sizes))
        reports += read_reports(hosts)
    violation_count = sum(report["violation_count"] for report in reports)
    problems = {problem for report in reports for problem in report["problems"]}
    problems.discard("the run was stopped: received SIGINT")
    print(
        f"{violation_count} violations; {early_failure_count} failures before the first phase;"
        f" steal {steal:.2f} cores; problems: {sorted(problems)}"
    )
    return all(results) and not (violation_count or early_failure_count or problems)


def main() -> int:
    """Return 0 if every limit was met."""
    arguments = _parse_arguments()
    network.enter_namespace()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    arguments.output_directory.mkdir(parents=True)
    network.create_hosts(SEQUENCERS + GENERATORS + CLIENT_HOSTS + NODES + SPARE_NODES)
    live_bytes = DATA["key_count"] * arguments.scale * ROW_BYTES
    replicated_bytes = live_bytes * arguments.replicas
    link_bytes_per_s = replicated_bytes / arguments.load_time
    sizes = Sizes(replicated_bytes, ROW_BYTES * arguments.replicas, link_bytes_per_s)
    with (
        tempfile.TemporaryDirectory(prefix="logkv-zones-", dir="/dev/shm") as bucket_directory,
        ExitStack() as stack,
    ):
        cluster = Cluster(
            binary=arguments.logkv.resolve(),
            output_directory=arguments.output_directory,
            bucket_directory=Path(bucket_directory),
            sequencer_options=[
                f"--replicas={arguments.replicas}",
                # The hosts share a clock, so each latest read would otherwise probe the bucket.
                "--single-host",
                "--read-horizon=20ms",
                "--threads=2",
                "--memory-size=512MiB",
            ],
            node_options=[
                f"--memory-size={live_bytes / 10 / len(NODES):.0f}",
                f"--cache-size={live_bytes * 1.6:.0f}",
                "--threads=1",
            ],
            timeout_s=120 + 4 * arguments.load_time,
        )
        try:
            experiment = Experiment(cluster, arguments.load_time, arguments.stop_time)
            if {"slow-down-disk", "stall-disk"} & set(arguments.scenarios):
                disk = mount_stoppable_disk(cluster.get_cache_directory(NODES[0]))
                experiment.disk_process = stack.enter_context(disk)
            return 0 if _run_experiment(experiment, arguments, sizes) else 1
        finally:
            # A node cannot exit while its disk stalls.
            stack.close()
            cluster.stop_processes(list(cluster.processes), signal.SIGKILL)
            cluster.delete_caches(NODES + SPARE_NODES)


if __name__ == "__main__":
    sys.exit(main())
