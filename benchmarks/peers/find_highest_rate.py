"""Finds the highest multiple at which logkv and Kvrocks meet their limits with the state on disk.

Each step of the bisection is a whole run on a new store, and the stores alternate.
"""

import argparse
import json
import subprocess
import tempfile
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[2]
WORKLOADS = {"logkv": "disk/state_on_disk", "kvrocks": "peers/state_on_disk"}
NODE_COUNT = 3
TABLE_HEADER = """\
| Store | Multiple | Passed | Served/s | Get p99, ms | Disk reads/request | Server µs | Steal |
|---|---|---|---|---|---|---|---|"""


def write_workload(path: Path, store: str, arguments: argparse.Namespace) -> None:
    """Writes the workload of `store`, with the memory and the aging in `arguments`."""
    base_path = REPOSITORY / f"workloads/{WORKLOADS[store]}.toml"
    memory_option = f"--memory-size={arguments.memory_mib // NODE_COUNT}MiB"
    fields = {
        "base": str(base_path),
        "cluster.compute_nodes": NODE_COUNT,
        "cluster.up_options": [memory_option, f"--cache-size={arguments.cache_size}"],
        "data.overwrite_ratio": arguments.overwrite_ratio,
    }
    path.write_text("".join(f"{name} = {json.dumps(value)}\n" for name, value in fields.items()))


def run_store(store: str, multiple: float, arguments: argparse.Namespace) -> Any:
    """Returns the report of one run. Exits if an answer was wrong or the run proves nothing."""
    workload_path = arguments.output_directory / f"{store}-{multiple:g}.toml"
    report_path = workload_path.with_suffix(".json")
    write_workload(workload_path, store, arguments)
    options = ["--workload", workload_path, "--json", f"--multiple={multiple}", *arguments.option]
    with (
        tempfile.TemporaryDirectory(dir=arguments.disk_directory) as directory,
        report_path.open("w") as output,
        workload_path.with_suffix(".log").open("w") as log,
    ):
        if store == "logkv":
            command = [arguments.logkv, "bench", *options, "--", "--cache-dir", directory]
        else:
            command = [arguments.peers, store, *options, "--data-dir", directory, "--threads=8"]
            command.append(f"--kvrocks-memory-mib={arguments.memory_mib}")
        subprocess.run(command, stdout=output, stderr=log)
    if report_path.stat().st_size == 0:
        raise SystemExit(f"{store} gave no report; see {log.name}")
    report = json.loads(report_path.read_text())
    if report["violation_count"] or report["problems"]:
        raise SystemExit(f"{report_path} has violations or problems: {report['problems']}")
    for limit in report["limits"]:
        # History is kept, so the workloads do not require a level size.
        if limit["verdict"] == "not_evaluated" and not limit["name"].startswith("level "):
            raise SystemExit(f"{report_path} does not evaluate the limit {limit['name']!r}")
    return report


def format_last_phase(report: Any) -> list[str]:
    """Returns the figures of the period after the warm-up."""
    phase = report["phases"][-1]
    names = ("disk_reads_per_request", "node_cpu_us_per_request", "steal_cores")
    figures = [phase["operations"]["get"]["p99_ms"], *(phase[name] for name in names)]
    cells = ["" if figure is None else f"{figure:.2f}" for figure in figures]
    return [f"{phase['requests_per_s']:,.0f}", *cells]


def parse_arguments() -> argparse.Namespace:
    """Returns the command line, whose defaults are those of `state_on_disk.toml`."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="for the workloads and the reports")
    parser.add_argument("disk_directory", type=Path, help="on the disk to measure")
    parser.add_argument("--stores", nargs="+", choices=WORKLOADS, default=list(WORKLOADS))
    parser.add_argument("--max-multiple", type=float, default=0.8, help="exclusive")
    parser.add_argument("--steps", type=int, default=6, help="the runs of each store")
    parser.add_argument("--memory-mib", type=int, default=1536, help="of each store, in all")
    parser.add_argument("--cache-size", default="12GiB", help="of each logkv node")
    parser.add_argument("--overwrite-ratio", type=float, default=0.0, help="ages the state")
    parser.add_argument(
        "--option", action="append", default=[], help="of the generator, as --option=--keys=500000"
    )
    parser.add_argument("--logkv", default=REPOSITORY / "target/release/logkv")
    parser.add_argument(
        "--peers", default=REPOSITORY / "benchmarks/peers/target/release/logkv-peers"
    )
    return parser.parse_args()


def main() -> None:
    """Prints a line for each run, and then each store's highest multiple."""
    arguments = parse_arguments()
    for directory in (arguments.output_directory, arguments.disk_directory):
        directory.mkdir(parents=True, exist_ok=True)
    passed_multiples = dict.fromkeys(arguments.stores, 0.0)
    print(TABLE_HEADER)
    for step in range(1, arguments.steps + 1):
        for store in arguments.stores:
            multiple = passed_multiples[store] + arguments.max_multiple / 2**step
            report = run_store(store, multiple, arguments)
            if report["passed"]:
                passed_multiples[store] = multiple
            verdict = "yes" if report["passed"] else "no"
            verdict += ", generator behind" if report["generator"]["is_behind"] else ""
            cells = [store, f"{multiple:g}", verdict, *format_last_phase(report)]
            print("|", " | ".join(cells), "|", flush=True)
    for store, multiple in passed_multiples.items():
        print(f"{store}: multiple {multiple:g}" if multiple else f"{store}: no run passed")


if __name__ == "__main__":
    main()
