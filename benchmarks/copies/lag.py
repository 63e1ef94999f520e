"""The time from a write's acknowledgement until a follower reports it as recoverable."""

import argparse
import bisect
import contextlib
import json
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from processes import Link, find_free_port, read_cluster, run_bucket, run_process, send_request

WRITER_COUNT = 8


def _get_quantiles(values: list[float]) -> dict[str, float]:
    values = sorted(values)
    shares = {"p50": 0.5, "p99": 0.99, "max": 1}
    return {
        name: round(values[int(share * (len(values) - 1))], 3) for name, share in shares.items()
    }


def _write_keys(url: str, token: str, end_time: float) -> list[tuple[float, int]]:
    """Return the time and the txid of each acknowledgement."""
    writes = []
    while time.time() < end_time:
        with contextlib.suppress(OSError):
            txid = json.loads(send_request(f"{url}/v1/tenants/lag/keys/k", token, b"v"))["txid"]
            writes.append((time.time(), txid))
    return writes


def _sample_metrics(address: str, end_time: float) -> list[dict[str, float]]:
    samples = []
    while time.time() < end_time:
        pairs = re.findall(
            r"^logkv_copy_(\w+) (\S+)", send_request(f"http://{address}/metrics"), re.M
        )
        samples.append({"time": time.time()} | {name: float(value) for name, value in pairs})
        time.sleep(0.02)
    return samples


def measure_lag(options: argparse.Namespace) -> dict[str, Any]:
    """Follow the peak mix from the destination's region, kill the follower, and verify the copy."""
    logkv, directory, address = options.logkv, options.directory, f"127.0.0.1:{find_free_port()}"
    start_time = int(time.time() + options.load_time)
    end_time = start_time + options.duration
    bench = [
        logkv,
        "bench",
        "--json",
        "--workload",
        options.workload,
        "--data-dir",
        directory / "source",
    ]
    bench += [f"--{name}={getattr(options, name)}" for name in ("multiple", "duration", "keys")]
    bench.append(time.strftime("--start-time=%Y-%m-%dT%H:%M:%SZ", time.gmtime(start_time)))
    with run_bucket(logkv, directory / "destination") as destination:
        with run_process(bench, stdout=subprocess.PIPE) as load:
            source, node_url = read_cluster(directory / "source")
            link = Link(source, options.round_trip_ms / 1000, None)
            command = [logkv, "backup", "s3://logkv", "--bucket-url=s3://logkv", "--follow"]
            command += ["--deletion-delay=0s", "--metrics-listen", address, "--log-level=warn"]
            variables = link.variables | destination.get_destination_variables()
            with run_process(command, env=variables) as follower, ThreadPoolExecutor(16) as pool:
                time.sleep(max(0, start_time - time.time()))
                arguments = (_write_keys, node_url, source.admin_token, end_time - 3)
                writers = [pool.submit(*arguments) for _ in range(WRITER_COUNT)]
                samples = _sample_metrics(address, end_time)
                status = Path(f"/proc/{follower.pid}/status").read_text()
                follower.kill()
            written_bytes = source.get_statistics()["written_bytes"]
            report = json.loads(load.communicate()[0])
        command = [logkv, "verify", "--bucket-url=s3://logkv", "--json"]
        verified = json.loads(subprocess.check_output(command, env=destination.variables))
    txids = [sample["recoverable_txid"] for sample in samples]
    assert verified["verified_txid"] >= txids[-1], "the copy lacks a txid that was reported"
    times = [sample["time"] for sample in samples] + [float("inf")]
    writes = [write for writer in writers for write in writer.result()]
    return {
        "write_count": len(writes),
        "lag_s": _get_quantiles(
            [times[bisect.bisect_left(txids, txid)] - at for at, txid in writes]
        ),
        "lag_gauge_s": _get_quantiles([sample["lag_seconds"] for sample in samples]),
        "index_lag_s": _get_quantiles([sample["index_lag_seconds"] for sample in samples]),
        "copied_per_written_byte": round(samples[-1]["bytes_total"] / written_bytes, 2),
        "rebuilt_manifest_count": samples[-1].get("rebuilt_manifests_total", 0),
        "follower_peak_memory_bytes": 1024 * int(re.findall(r"VmHWM:\s*(\d+)", status)[0]),
        "source_report": report,
    }
