"""A cluster in three zones, with a host for each process."""

import json
import os
import re
import secrets
import shutil
import signal
import subprocess
import sys
import time
import urllib.request
from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from network import BUCKET_HOST, BUCKET_PORT, get_address, get_command_prefix

ZONES = ("a", "b", "c")
SEQUENCERS = [3, 4, 5]
GENERATORS = [6, 7, 8]
# The hosts of clients.py, one in each zone.
CLIENTS = {"Python": [30, 31, 32], "HTTP": [33, 34, 35]}
NODES = list(range(12, 21))
SPARE_NODES = list(range(21, 30))


def get_zone(host: int) -> str:
    """Return the zone of `host`."""
    return ZONES[host % len(ZONES)]


def get_node_url(host: int) -> str:
    """Return the URL of the compute node on `host`."""
    return f"http://{get_address(host)}:7480"


@dataclass
class Cluster:
    """Starts, stops and queries the processes."""

    binary: Path
    output_directory: Path
    bucket_directory: Path
    sequencer_options: list[str]
    node_options: list[str]
    timeout_s: float
    token: str = field(default_factory=lambda: secrets.token_hex(24))
    secret: str = field(default_factory=lambda: secrets.token_hex(24))
    processes: dict[int, subprocess.Popen[bytes]] = field(default_factory=dict)

    def _get_environment(self, host: int) -> dict[str, str]:
        return {
            "PATH": os.environ["PATH"],
            "LOGKV_LOG": os.environ.get("LOGKV_LOG", "info"),
            "LOGKV_ZONE": get_zone(host),
            "LOGKV_ADMIN_TOKEN": self.token,
            "LOGKV_TOKEN": self.token,
            "LOGKV_CLUSTER_SECRETS": self.secret,
            "LOGKV_ALLOW_PLAINTEXT": "true",
            "LOGKV_BUCKET_URL": "s3://logkv",
            "AWS_ENDPOINT_URL": f"http://{get_address(BUCKET_HOST)}:{BUCKET_PORT}",
            "AWS_ALLOW_HTTP": "true",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": "logkv",
            "AWS_SECRET_ACCESS_KEY": self.token,
        }

    def start_process(self, host: int, arguments: list[str], script: Path | None = None) -> None:
        """Run `logkv` or a Python `script` on `host`. Its output goes to HOST.out and HOST.log."""
        program = [sys.executable, str(script)] if script else [str(self.binary)]
        path = self.output_directory / str(host)
        with open(f"{path}.out", "a") as output, open(f"{path}.log", "a") as log:
            command = [*get_command_prefix(host), *program, *arguments]
            self.processes[host] = subprocess.Popen(
                command, env=self._get_environment(host), stdout=output, stderr=log
            )

    def start_servers(self, hosts: Iterable[int]) -> None:
        """Start the role of each of `hosts`."""
        for host in hosts:
            if host == BUCKET_HOST:
                port, arguments = BUCKET_PORT, ["bucket", f"--data-dir={self.bucket_directory}"]
                arguments.append("--threads=2")
            elif host in SEQUENCERS:
                port, arguments = 7470, ["sequencer", *self.sequencer_options]
            else:
                port, arguments = 7480, ["compute", *self.node_options]
                arguments.append(f"--cache-dir={self.get_cache_directory(host)}")
            self.start_process(host, [*arguments, f"--listen={get_address(host)}:{port}"])

    def start_cluster(self) -> Path:
        """Start all but the spare nodes, and return the path of the cluster file."""
        self.start_servers([BUCKET_HOST, SEQUENCERS[0], *NODES])
        self.wait_for_probe(NODES, "/readyz")
        self.start_servers(SEQUENCERS[1:])
        path = self.output_directory / "cluster.json"
        nodes = [{"url": get_node_url(host)} for host in NODES + SPARE_NODES]
        path.write_text(json.dumps({"admin_token": self.token, "compute_nodes": nodes}))
        return path

    def stop_processes(self, hosts: list[int], signal_number: signal.Signals) -> None:
        """Signal the processes of `hosts`, and wait until they have exited."""
        for host in hosts:
            self.processes[host].send_signal(signal_number)
        for host in hosts:
            self.processes[host].wait(self.timeout_s)
            del self.processes[host]

    def get_cache_directory(self, host: int) -> Path:
        """Return the `--cache-dir` of `host`."""
        return self.output_directory / f"{host}.cache"

    def delete_caches(self, hosts: Iterable[int]) -> None:
        """Empty the disks of `hosts`."""
        for host in hosts:
            shutil.rmtree(self.get_cache_directory(host), ignore_errors=True)

    def list_running_nodes(self) -> list[int]:
        """Return the hosts on which a compute node was started and not stopped."""
        return [host for host in NODES + SPARE_NODES if host in self.processes]

    def fetch_path(self, host: int, path: str) -> bytes | None:
        """Return the body of a GET request to a node, or None if it fails."""
        headers = {"Authorization": f"Bearer {self.token}"}
        request = urllib.request.Request(get_node_url(host) + path, headers=headers)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with opener.open(request, timeout=1) as response:
                return bytes(response.read())
        except OSError:
            return None

    def fetch_status(self) -> dict[str, Any]:
        """Return the status from the first node that answers, or an empty one."""
        bodies = (self.fetch_path(host, "/v1/status") for host in self.list_running_nodes())
        return dict(json.loads(next(filter(None, bodies), b"{}")))

    def count_response_bytes(self) -> Counter[str]:
        """Return what the running nodes have sent to clients in the `same` and an `other` zone."""
        counts: Counter[str] = Counter()
        for host in self.list_running_nodes():
            text = (self.fetch_path(host, "/metrics") or b"").decode()
            for zone, count in re.findall(r'response_bytes_total{zone="(\w+)"} (\d+)', text):
                counts[zone] += int(count)
        return counts

    def find_active_sequencer(self) -> int:
        """Return the host of the active sequencer."""
        return int(self.fetch_status()["sequencer_address"].split(":")[0].split(".")[-1])

    def wait_until(self, is_met: Callable[[], bool], condition: str) -> None:
        """Poll `is_met` for at most `timeout_s`."""
        deadline = time.monotonic() + self.timeout_s
        while not is_met():
            if time.monotonic() > deadline:
                raise TimeoutError(f"waited {self.timeout_s} s for {condition}")
            for host, process in self.processes.items():
                if process.poll() is not None:
                    raise ChildProcessError(f"host {host} exited with {process.returncode}")
            time.sleep(0.1)

    def wait_for_probe(self, hosts: list[int], path: str) -> None:
        """Wait until each of `hosts` answers `path` with 200."""
        self.wait_until(
            lambda: all(self.fetch_path(host, path) is not None for host in hosts),
            f"{path} of the hosts {hosts}",
        )

    def drain_nodes(self, hosts: list[int]) -> None:
        """Run `logkv node drain --wait` for all of `hosts` at once."""
        url = get_node_url(next(host for host in self.list_running_nodes() if host not in hosts))
        environment = {**self._get_environment(BUCKET_HOST), "LOGKV_ENDPOINT": url}
        commands = ([self.binary, "node", "drain", get_node_url(host), "--wait"] for host in hosts)
        with open(self.output_directory / "drain.log", "a") as log:
            processes = [
                subprocess.Popen(list(map(str, command)), env=environment, stdout=log, stderr=log)
                for command in commands
            ]
        try:
            if any(process.wait(self.timeout_s) for process in processes):
                raise ChildProcessError(f"the drain of the hosts {hosts} failed; see drain.log")
        finally:
            for process in processes:
                process.kill()
