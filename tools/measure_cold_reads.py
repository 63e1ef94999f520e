"""Measures reads on compute nodes that have just started with empty caches.

Each trial empties the caches of a local `logkv up` cluster and kills its compute nodes. As soon as
a node is ready again, it gets one latest get. Gets and scan pages at random retained txids follow,
in concurrent batches.
"""

import argparse
import contextlib
import json
import os
import random
import shutil
import signal
import statistics
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from urllib.error import HTTPError, URLError
from urllib.parse import quote
from urllib.request import ProxyHandler, Request, build_opener

SAMPLED_TENANT_COUNT = 200
CONCURRENT_READ_COUNT = 8
BATCHES_PER_TRIAL = 3
RESTART_TIMEOUT_S = 30


class Cluster:
    """A running local cluster, and an HTTP client of its first compute node."""

    def __init__(self, path: Path) -> None:
        self.path = path
        description = json.loads(path.read_text())
        self.url = description["compute_nodes"][0]["url"]
        self.headers = {"Authorization": f"Bearer {description['admin_token']}"}
        self.opener = build_opener(ProxyHandler({}))

    def read_body(self, path: str) -> bytes:
        """Gets `path` with the admin token."""
        with self.opener.open(Request(self.url + path, headers=self.headers), timeout=30) as reply:
            return bytes(reply.read())

    def read_json(self, path: str) -> Any:
        """Gets and parses `path`."""
        return json.loads(self.read_body(path))

    def measure_read_ms(self, path: str) -> float:
        """Returns the latency of a get or a scan."""
        start = time.monotonic()
        try:
            self.read_body(path)
        except HTTPError as error:
            # A key has no value before its first write.
            if error.code != 404 or "as_of" not in path:
                raise
        return (time.monotonic() - start) * 1000

    def list_keys(self) -> list[tuple[str, str, int]]:
        """Returns (the path of a tenant's keys, a key, its txid) for a sample of the keys."""
        tenants = self.read_json(f"/v1/tenants?limit={SAMPLED_TENANT_COUNT}")["tenants"]
        paths = [f"/v1/tenants/{item['tenant']}/keys" for item in tenants]
        return [
            (path, quote(item["key"], safe=""), item["txid"])
            for path in paths
            for item in self.read_json(f"{path}?keys_only=true&limit=10000")["items"]
        ]

    def restart_nodes(self) -> None:
        """Empties the cache of each compute node and kills it. `logkv up` restarts it."""
        for node in json.loads(self.path.read_text())["compute_nodes"]:
            os.kill(node["pid"], signal.SIGSTOP)
            shutil.rmtree(node["cache_dir"], ignore_errors=True)
            os.kill(node["pid"], signal.SIGKILL)

    def wait_for_probe(self, path: str) -> float:
        """Returns the milliseconds until `path` succeeds."""
        start = time.monotonic()
        while time.monotonic() < start + RESTART_TIMEOUT_S:
            with contextlib.suppress(URLError, ConnectionError):
                self.read_body(path)
                return (time.monotonic() - start) * 1000
            time.sleep(0.002)
        raise TimeoutError(f"{self.url}{path} did not succeed within {RESTART_TIMEOUT_S} s")


def main() -> None:
    """Runs the trials and prints their percentiles."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_file", type=Path)
    parser.add_argument("--trials", type=int, default=20)
    arguments = parser.parse_args()
    cluster = Cluster(arguments.cluster_file)
    keys, status = cluster.list_keys(), cluster.read_json("/v1/status")
    # Txids have gaps, so these are the sampled versions'.
    txids = [max(txid, status["retention_floor_txid"]) for _, _, txid in keys]

    def draw_paths(template: str, count: int) -> list[str]:
        return [
            template.format(keys=path, key=key, txid=random.choice(txids))
            for path, key, _ in random.choices(keys, k=count)
        ]

    templates = {
        "get at a random txid": "{keys}/{key}?as_of={txid}",
        "scan of 100 rows at a random txid": "{keys}?start_after={key}&as_of={txid}",
    }
    latencies: dict[str, list[float]] = defaultdict(list)
    with ThreadPoolExecutor(CONCURRENT_READ_COUNT) as pool:
        for _ in range(arguments.trials):
            cluster.restart_nodes()
            latencies["kill until ready"].append(cluster.wait_for_probe("/readyz"))
            latencies["first get"] += map(cluster.measure_read_ms, draw_paths("{keys}/{key}", 1))
            for name, template in list(templates.items()) * BATCHES_PER_TRIAL:
                paths = draw_paths(template, CONCURRENT_READ_COUNT)
                latencies[name] += pool.map(cluster.measure_read_ms, paths)
    for name, values in latencies.items():
        percentiles = statistics.quantiles(values, n=100, method="inclusive")
        print(
            f"{name}: {len(values)} samples, p50 {percentiles[49]:.0f} ms, "
            f"p99 {percentiles[98]:.0f} ms, max {max(values):.0f} ms"
        )


if __name__ == "__main__":
    main()
