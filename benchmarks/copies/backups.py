"""The cost of a second backup, and the speed of divided copies and verifications."""

import argparse
import contextlib
import json
import os
import shutil
import subprocess
import time
from collections.abc import Iterator
from typing import Any

from processes import Bucket, Link, read_cluster, run_bucket, run_process, send_request

PART_COUNT = 4
INDEXING_TIME_S = 15


@contextlib.contextmanager
def _run_loaded_store(options: argparse.Namespace) -> Iterator[tuple[Bucket, str]]:
    directory = options.directory / "source"
    command = [options.logkv, "up", "--data-dir", directory, "--port=0"]
    with run_process(command, stdout=subprocess.DEVNULL):
        cluster = read_cluster(directory)
        command = [options.logkv, "bench", "--workload", options.workload, f"--keys={options.keys}"]
        command += ["--cluster", directory / "cluster.json", "--multiple=0.01", "--duration=1"]
        # Only its load phase is needed, so its limits may fail.
        subprocess.run([*command, "--watches=10"], stdout=subprocess.DEVNULL, check=False)
        time.sleep(INDEXING_TIME_S)
        yield cluster


def measure_increments(options: argparse.Namespace) -> dict[str, Any]:
    """Return the requests and the bytes of a first backup, and of those after some writes."""
    results = {}
    with (
        _run_loaded_store(options) as (source, node_url),
        run_bucket(options.logkv, options.directory / "destination") as destination,
    ):
        for name, write_count in [("first", 0), ("no writes", 0), ("10 MB", 10), ("100 MB", 100)]:
            for index in range(write_count):
                url = f"{node_url}/v1/tenants/tenant-{index}/keys/{write_count}"
                send_request(url, source.admin_token, os.urandom(1_000_000))
            time.sleep(INDEXING_TIME_S if write_count else 0)
            link = Link(source, 0, None)
            command = [options.logkv, "backup", "s3://logkv", "--bucket-url=s3://logkv"]
            variables = link.variables | destination.get_destination_variables()
            before, start = destination.get_statistics(), time.monotonic()
            output = subprocess.check_output([*command, "--incremental", "--json"], env=variables)
            after, names = (
                destination.get_statistics(),
                ("request_count", "list_count", "read_bytes"),
            )
            results[name] = json.loads(output) | {
                "duration_s": round(time.monotonic() - start, 1),
                "source_request_count": link.request_count,
                **{f"destination_{name}": after[name] - before[name] for name in names},
            }
    return results


def _time_parts(command: list[Any], environments: list[dict[str, str]]) -> float:
    start = time.monotonic()
    with contextlib.ExitStack() as stack:
        processes = []
        for number, environment in enumerate(environments, 1):
            arguments = [*command, f"--part={number}/{len(environments)}"]
            processes.append(stack.enter_context(run_process(arguments, env=environment, stdout=2)))
        assert all(process.wait() == 0 for process in processes), f"{command} has failed"
    return round(time.monotonic() - start, 1)


def measure_parts(options: argparse.Namespace) -> dict[str, Any]:
    """Time a first copy and its verification. Each process has its own link, like a machine."""
    results: dict[str, Any] = {"backup": {}, "verify": {}}
    bytes_per_s, directory = options.link_mb_per_s * 1e6, options.directory / "destination"
    with _run_loaded_store(options) as (source, _):
        results["stored_bytes"] = source.get_statistics()["stored_bytes"]
        for count in (1, PART_COUNT):
            with run_bucket(options.logkv, directory) as destination:
                for name, bucket, arguments in (
                    ("backup", source, ["s3://logkv"]),
                    ("verify", destination, ["--state-dir", options.directory / "state"]),
                ):
                    command = [options.logkv, name, "--bucket-url=s3://logkv", *arguments]
                    command += ["--temporary-dir", options.directory]
                    links = [Link(bucket, 0, bytes_per_s) for _ in range(count)]
                    variables = destination.get_destination_variables()
                    duration_s = _time_parts(
                        command, [link.variables | variables for link in links]
                    )
                    results[name][f"duration_of_{count}_s"] = duration_s
            shutil.rmtree(directory)
    for durations in (results["backup"], results["verify"]):
        whole_s, divided_s = durations.values()
        durations["share_of_linear"] = round(whole_s / divided_s / PART_COUNT, 2)
    return results
