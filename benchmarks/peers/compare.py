"""Runs the same workloads against logkv, etcd and SlateDB, and prints one line for each rate.

A run offers a workload at one or more rising rates, in steps of equal length. The stores run one
after the other, with the same generator and on the cores that this process may use.
"""

import argparse
import json
import os
import statistics
import subprocess
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[2]
STORES = ("logkv", "etcd", "slatedb")
READS = ("get", "scan")
WRITES = ("write", "update", "conditional_update")
TABLE_HEADER = """\
| Case | Store | Offered/s | Served/s | Read p50 / p99, ms | Write p50 / p99, ms | Server µs |
|---|---|---|---|---|---|---|"""


@dataclass
class Case:
    """A workload, and the requests per second of each step by store, in thousands."""

    workload: str
    rates: dict[str, list[float]]


def create_ycsb_case(letter: str, logkv: int, etcd: int, slatedb: int) -> Case:
    """Returns steps that start at one rate for all stores, and end at the given rates."""
    first_rate = 2.0 if letter == "e" else 20.0
    last_rates = zip(STORES, (logkv, etcd, slatedb), strict=True)
    rates = {
        store: [first_rate, *(rate * n / 4 for n in (1, 2, 3, 4))] for store, rate in last_rates
    }
    return Case(f"ycsb/{letter}", rates)


CASES = {
    "mix": Case("peers/mix", {"logkv": [36, 360, 720, 1080, 1440], "etcd": [18, 27, 36, 45, 54]}),
    "mix_latest": Case("peers/latest", {"slatedb": [36, 108, 180, 252, 360]}),
    "writes": Case(
        "writes",
        {"logkv": [250, 500], "etcd": [20, 30, 40, 50], "slatedb": [40, 60, 80, 120]},
    ),
    "acknowledgement": Case("writes", {"logkv": [20, 120], "etcd": [20], "slatedb": [20]}),
    "gets": Case("reads", {"logkv": [2000], "etcd": [50], "slatedb": [200]}),
    "hot_key": Case("shapes/hot_key_updates", {"logkv": [1.2], "etcd": [1.2, 6]}),
    "ycsb_a": create_ycsb_case("a", logkv=1200, etcd=100, slatedb=200),
    "ycsb_b": create_ycsb_case("b", logkv=3200, etcd=100, slatedb=800),
    "ycsb_c": create_ycsb_case("c", logkv=4000, etcd=120, slatedb=1200),
    "ycsb_d": create_ycsb_case("d", logkv=3200, etcd=100, slatedb=800),
    "ycsb_e": create_ycsb_case("e", logkv=160, etcd=16, slatedb=320),
    "ycsb_f": create_ycsb_case("f", logkv=1000, etcd=60, slatedb=200),
}


def write_workload(path: Path, case: Case, rates: list[float], step_duration_s: int) -> None:
    """Writes the workload of `case` with its operations repeated for each of `rates`."""
    base_path = REPOSITORY / f"workloads/{case.workload}.toml"
    source_path = base_path
    while "operations" not in (source := tomllib.loads(source_path.read_text())):
        source_path = source_path.parent / source["base"]
    base_rate = sum(operation["rate_per_s"] for operation in source["operations"])
    lines = [f"base = {json.dumps(str(base_path))}", "limits = []", "history_tenant_count = 0"]
    lines.append(f'duration = "{len(rates) * step_duration_s}s"')
    for index, rate in enumerate(rates):
        for operation in source["operations"]:
            fields = operation | {
                "rate_per_s": operation["rate_per_s"] * rate * 1000 / base_rate,
                "from": f"{index * step_duration_s}s",
                "until": f"{(index + 1) * step_duration_s}s",
            }
            lines.append("[[operations]]")
            lines += [f"{name} = {json.dumps(value)}" for name, value in fields.items()]
    path.write_text("\n".join(lines) + "\n")


def run_store(
    store: str, workload_path: Path, arguments: argparse.Namespace, is_sized: bool
) -> Any:
    """Returns the report of one run. Exits if an answer was wrong."""
    command = [arguments.logkv, "bench"] if store == "logkv" else [arguments.peers, store]
    command += ["--workload", workload_path, "--json", f"--settle-time={arguments.settle_time}"]
    command += [f"--threads={arguments.threads}", f"--multiple={arguments.multiple}"]
    command += [f"--keys={arguments.keys}"] if is_sized else []
    if store == "slatedb":
        command.append(f"--slatedb-threads={max(1, len(os.sched_getaffinity(0)) // 2)}")
    report_path = workload_path.with_suffix(".json")
    with report_path.open("w") as output, workload_path.with_suffix(".log").open("w") as log:
        subprocess.run(command, stdout=output, stderr=log)
    if report_path.stat().st_size == 0:
        raise SystemExit(f"{store} gave no report; see {log.name}")
    report = json.loads(report_path.read_text())
    if report["violation_count"] or report["problems"]:
        raise SystemExit(f"{report_path} has violations or problems: {report['problems']}")
    return report


def format_latency(report: Any, names: tuple[str, ...], seconds: slice) -> str:
    """Returns the median of the seconds' p50 and their highest p99, for the first of `names`."""
    series = next((report["series"][name] for name in names if name in report["series"]), None)
    if series is None:
        return ""
    p50_ms, p99_ms = statistics.median(series["p50_ms"][seconds]), max(series["p99_ms"][seconds])
    return f"{p50_ms:.1f} / {p99_ms:.1f}"


def compute_server_cpu_us(report: Any) -> float:
    """Returns the CPU time per request over the whole run, without that of a separate bucket."""
    if report["cluster"]:
        roles = report["cluster"]["roles"]
        return float(sum(roles[name]["cpu_us_per_request"] for name in roles if name != "bucket"))
    usage = report["generator"]["processes"][0]
    embedded_time_s = usage["cpu_time_s"] - sum(usage["thread_cpu_times_s"])
    return float(embedded_time_s * 1e6 / report["duration_s"] / report["total_rate_per_s"])


def format_step(report: Any, seconds: slice) -> list[str]:
    """Returns the rate of successes and the latencies of the requests scheduled in `seconds`."""
    requests = (*READS, *WRITES, "as_of_get")
    counts = [item["success_count"] for name, item in report["series"].items() if name in requests]
    served_rate = sum(statistics.mean(count[seconds]) for count in counts)
    return [f"{served_rate:,.0f}", *(format_latency(report, n, seconds) for n in (READS, WRITES))]


def run_case(name: str, store: str, arguments: argparse.Namespace) -> None:
    """Runs one case on one store, and prints a line for each step."""
    case = CASES[name]
    rates = case.rates[store]
    step_duration_s = max(1, arguments.seconds // len(rates))
    workload_path = arguments.output_directory / f"{name}-{store}.toml"
    write_workload(workload_path, case, rates, step_duration_s)
    report = run_store(store, workload_path, arguments, is_sized=name != "hot_key")
    cpu_text = f"{compute_server_cpu_us(report):.1f}" if len(rates) == 1 else ""
    for index, rate in enumerate(rates):
        figures = format_step(report, slice(index * step_duration_s, (index + 1) * step_duration_s))
        cells = [name, store, f"{rate * 1000 * arguments.multiple:,.0f}", *figures, cpu_text]
        print("|", " | ".join(cells), "|", flush=True)


def main() -> None:
    """Runs the selected cases."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="for the workloads and the reports")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--stores", nargs="+", choices=STORES, default=STORES)
    parser.add_argument("--seconds", type=int, default=60, help="of each run, for all its steps")
    parser.add_argument("--settle-time", default="10s", help="between the load and the run")
    parser.add_argument("--keys", type=int, default=1_000_000)
    parser.add_argument("--multiple", type=float, default=1.0, help="of every rate")
    parser.add_argument("--threads", type=int, default=8, help="of the generator")
    parser.add_argument("--logkv", default=REPOSITORY / "target/release/logkv")
    parser.add_argument(
        "--peers", default=REPOSITORY / "benchmarks/peers/target/release/logkv-peers"
    )
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    print(TABLE_HEADER)
    for name in arguments.cases:
        for store in arguments.stores:
            if store in CASES[name].rates:
                run_case(name, store, arguments)


if __name__ == "__main__":
    main()
