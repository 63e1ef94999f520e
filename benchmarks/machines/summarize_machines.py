#!/usr/bin/env python3
"""Prints where the time went in one period of a run, from the machines' output directories."""

import argparse
import gzip
import json
from collections import Counter, defaultdict
from datetime import datetime
from pathlib import Path

from layout import ROLES
from observers import Record

BUSY_FIELDS = ("user", "nice", "system", "irq", "softirq")
TICKS_PER_S = 100
SECTOR_BYTES = 512


def read_records(path: Path, start_time: float, end_time: float) -> list[Record]:
    """Returns the records of `path` from `start_time` to `end_time`."""
    with gzip.open(path, "rt") as lines:
        records = (json.loads(line) for line in lines if line.endswith("\n"))
        return [record for record in records if start_time <= record["time"] <= end_time]


def compute_rates(samples: list[Record]) -> tuple[dict[str, float], dict[str, list[float]]]:
    """Returns a machine's mean use of resources, and the cores that each pool uses and awaits."""
    first, last = samples[0], samples[-1]
    duration_s = last["time"] - first["time"]

    def get_rates(table: str, name: str) -> list[float]:
        ends = last[table][name]
        starts = first[table].get(name, [0] * len(ends))
        return [(end - start) / duration_s for start, end in zip(starts, ends, strict=True)]

    def get_cores(*names: str) -> float:
        tick_count = sum(last["cpu_ticks"][name] - first["cpu_ticks"][name] for name in names)
        return float(tick_count / TICKS_PER_S / duration_s)

    pools = {name: [ms / 1000 for ms in get_rates("pools_ms", name)] for name in last["pools_ms"]}
    network = max(get_rates("network", name) for name in last["network"])
    disk = max((get_rates("disks", name) for name in last["disks"]), key=sum)
    figures = {
        "busy": get_cores(*BUSY_FIELDS),
        "steal": get_cores("steal"),
        "logkv": sum(run for run, _ in pools.values()),
        "waiting": sum(wait for _, wait in pools.values()),
        "MB/s in": network[0] / 1e6,
        "MB/s out": network[2] / 1e6,
        "packets/ms": (network[1] + network[3]) / 1e3,
        "reads/ms": disk[0] / 1e3,
        "disk MB/s": disk[4] * SECTOR_BYTES / 1e6,
    }
    return figures, pools


def print_role(role: str, samples_by_host: dict[str, list[Record]]) -> None:
    """Prints a row for each machine, their sum, and their thread pools."""
    rows: dict[str, dict[str, float]] = {}
    pool_cores: dict[str, list[list[float]]] = defaultdict(list)
    for host, samples in samples_by_host.items():
        rows[host], pools = compute_rates(samples)
        for name, cores in pools.items():
            pool_cores[name].append(cores)
    names = list(next(iter(rows.values())))
    rows["sum"] = {name: sum(row[name] for row in rows.values()) for name in names}
    print(f"\n{role:<16}", *(f"{name:>10}" for name in names))
    for host, row in rows.items():
        print(f"{host:<16}", *(f"{value:>10.1f}" for value in row.values()))
    for name, machine_cores in pool_cores.items():
        run_cores, wait_cores = map(sum, zip(*machine_cores, strict=True))
        if run_cores >= 0.05:
            print(f"  pool {name}: {run_cores:.1f} cores, and {wait_cores:.1f} threads waiting")


def print_latencies(label: str, records: list[Record]) -> None:
    """Prints percentiles, and the mean stages of the fastest 90% and of the slowest 1%."""
    records = sorted(records, key=lambda record: record["ms"])
    count = len(records)
    times_ms = [records[(count - 1) * percent // 100]["ms"] for percent in (50, 90, 99, 100)]
    print(f"\n{label}: {count} samples; half, 90%, 99% and the last: {times_ms} ms")
    groups = {"fastest 90%": records[: count * 9 // 10], "slowest 1%": records[count * 99 // 100 :]}
    for name, group in groups.items():
        means_ms: dict[str, float] = defaultdict(float)
        for record in group:
            for stage, time_ms in ({"client": record["ms"]} | record.get("stages", {})).items():
                means_ms[stage] += time_ms / len(group)
        print(f"  {name}:", ", ".join(f"{stage} {ms:.1f}" for stage, ms in means_ms.items()))
    hosts = Counter(record["host"] for record in groups["slowest 1%"])
    print("  hosts of the slowest 1%:", dict(hosts.most_common(4)))


def print_summary() -> None:
    """Parses the command line and prints the summary."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("start_time", help="as `machine.py wait start` prints it")
    parser.add_argument("from_s", type=float)
    parser.add_argument("until_s", type=float)
    parser.add_argument("directories", nargs="+", type=Path)
    arguments = parser.parse_args()
    start_time = datetime.fromisoformat(arguments.start_time).timestamp()
    period = (start_time + arguments.from_s, start_time + arguments.until_s)
    samples: dict[str, dict[str, list[Record]]] = defaultdict(dict)
    latencies: dict[str, list[Record]] = defaultdict(list)
    for directory in arguments.directories:
        machine = json.loads((directory / "machine.json").read_text())
        samples[machine["role"]][machine["host"]] = read_records(
            directory / "host.jsonl.gz", *period
        )
        for path in [*directory.glob("control.jsonl.gz"), *directory.glob("probes.jsonl.gz")]:
            for record in read_records(path, *period):
                latencies[record.get("method", "control")].append(record)
    for role in filter(samples.__contains__, ROLES):
        print_role(role, samples[role])
    for label, records in latencies.items():
        print_latencies(label, records)


if __name__ == "__main__":
    print_summary()
