#!/usr/bin/env python3
"""Runs this machine's part of a benchmark on separate machines (docs/benchmark-programs.md).

Run each command on every machine, with the same arguments except for --index.
"""

import argparse
import gzip
import json
import os
import re
import resource
import shutil
import signal
import socket
import subprocess
import sys
import time
import tomllib
from collections.abc import Callable
from contextlib import suppress
from datetime import datetime
from functools import partial
from pathlib import Path

from layout import METRICS_PORTS, read_layout
from observers import read_metrics

START_TIMEOUT_S = 120
POLL_INTERVAL_S = 0.05
# The first sequencer claims the first epoch in this time.
STANDBY_DELAY_S = 3
# A killed process stays down for this long, as under a supervisor.
RESTART_DELAY_S = 1


def wait_until(condition: Callable[[], bool], description: str) -> None:
    """Exits if `condition` does not hold within START_TIMEOUT_S."""
    deadline = time.monotonic() + START_TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            raise SystemExit(f"waited {START_TIMEOUT_S} s for {description}")
        time.sleep(POLL_INTERVAL_S)


def is_listening(host: str, port: int) -> bool:
    """Returns whether a connection to `host` and `port` succeeds."""
    with suppress(OSError), socket.create_connection((host, port), timeout=2):
        return True
    return False


def is_running(process_id: int) -> bool:
    """Returns whether the process has a thread that is not a zombie."""
    with suppress(OSError):
        status = Path(f"/proc/{process_id}/status").read_text()
        return "\nState:\tZ" not in status or "\nThreads:\t1\n" not in status
    return False


def parse_seconds(text: str) -> float:
    """Parses a duration such as `4s`."""
    return float(text.removesuffix("s"))


class LocalMachine:
    """The processes of one machine. Each has the files NAME.log and NAME.pid."""

    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.layout = read_layout(arguments.layout, arguments.hosts.split(","))
        self.machine = self.layout.machines[arguments.index]
        self.output_directory: Path = arguments.output_directory
        self.data_directory: Path = arguments.data_directory / self.machine.role
        self.memory_directory: Path = arguments.memory_directory / self.machine.role
        self.output_directory.mkdir(parents=True, exist_ok=True)

    def create_environment(self) -> dict[str, str]:
        """Returns the variables that reach the layout's bucket, and no other."""
        urls = self.layout.list_urls("bucket")
        return {
            "LOGKV_ADMIN_TOKEN": os.environ["LOGKV_ADMIN_TOKEN"],
            "LOGKV_CLUSTER_SECRETS": os.environ["LOGKV_CLUSTER_SECRETS"],
            "LOGKV_ALLOW_PLAINTEXT": "true",
            "LOGKV_BUCKET_URL": "s3://logkv",
            "AWS_ACCESS_KEY_ID": "logkv",
            "AWS_SECRET_ACCESS_KEY": os.environ["LOGKV_ADMIN_TOKEN"],
            "AWS_ALLOW_HTTP": "true",
            "AWS_REGION": "us-east-1",
            "AWS_ENDPOINT_URL": urls[0],
        } | ({"LOGKV_BUCKET_STRIPES": ",".join(urls)} if len(urls) > 1 else {})

    def start_process(self, name: str, command: list[str]) -> None:
        """Starts `command` in the background."""
        if self.find_process(name):
            raise SystemExit(f"the process {name} is already running")
        environment = self.create_environment()
        with (self.output_directory / f"{name}.log").open("a") as log:
            process = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=environment,
                start_new_session=True,
            )
        (self.output_directory / f"{name}.pid").write_text(str(process.pid))

    def find_process(self, name: str) -> int | None:
        """Returns the ID of the process `name` if it runs."""
        path = self.output_directory / f"{name}.pid"
        process_id = int(path.read_text()) if path.exists() else None
        return process_id if process_id and is_running(process_id) else None

    def send_signal(self, name: str, signal_number: int) -> None:
        """Signals the process `name` if it runs."""
        if process_id := self.find_process(name):
            os.kill(process_id, signal_number)

    def kill_process(self, name: str) -> None:
        """Kills the process `name`, and waits for its end."""
        self.send_signal(name, signal.SIGKILL)
        wait_until(lambda: not self.find_process(name), f"the end of the process {name}")
        (self.output_directory / f"{name}.pid").unlink(missing_ok=True)

    def list_server_names(self) -> list[str]:
        """Returns the process names of the machine's servers, in the order of their ports."""
        return ["server", *(f"server-{index}" for index in range(1, self.machine.process_count))]

    def start_servers(self) -> None:
        """Starts the machine's bucket stripe, sequencer or compute nodes."""
        for name, port in zip(self.list_server_names(), self.machine.list_ports(), strict=True):
            self.start_server(name, port)

    def start_server(self, name: str, port: int) -> None:
        """Starts the process `name` on `port`."""
        machine = self.machine
        cluster_options = [f"--advertise={machine.host}:{port}", f"--zone={machine.zone}"]
        options = {
            "bucket": [f"--data-dir={self.data_directory}", f"--log-dir={self.memory_directory}"],
            "log_bucket": [f"--data-dir={self.memory_directory}"],
            "sequencer": [
                *cluster_options,
                f"--metrics-listen=0.0.0.0:{METRICS_PORTS['sequencer']}",
            ],
            "compute": [*cluster_options, f"--cache-dir={self.data_directory / name}"],
        }[machine.role]
        subcommand = machine.role.removeprefix("log_")
        command = [self.arguments.logkv, subcommand, f"--listen=0.0.0.0:{port}"]
        self.start_process(name, [*command, *options, *machine.options])

    def wait_for_servers(self, role: str) -> None:
        """Waits until every server with `role` listens."""
        for machine in self.layout.list_machines(role):
            for port in machine.list_ports():
                wait_until(partial(is_listening, machine.host, port), f"{machine.host}:{port}")

    def enable_fast_log(self) -> None:
        """Moves the log to the layout's zonal buckets."""
        self.wait_for_servers("log_bucket")
        command = [self.arguments.logkv, "fast-log", "enable", *self.layout.list_urls("log_bucket")]
        variables = {
            "LOGKV_ENDPOINT": self.layout.list_urls("compute")[0],
            "LOGKV_TOKEN": os.environ["LOGKV_ADMIN_TOKEN"],
        }
        subprocess.run(command, env=variables, check=True)

    def start_machine(self) -> None:
        """Starts the server and the observers, and returns when every compute node listens."""
        machine, script = self.machine, Path(__file__).with_name("observers.py")
        description = {"host": machine.host, "role": machine.role, "zone": machine.zone}
        (self.output_directory / "machine.json").write_text(json.dumps(description))
        if machine.role in ("sequencer", "compute"):
            self.wait_for_servers("bucket")
            is_first = machine == self.layout.machines[0]
            time.sleep(0 if is_first else STANDBY_DELAY_S)
        if machine.role != "generator":
            self.start_servers()
        self.wait_for_servers("compute")
        if machine == self.layout.machines[0] and self.layout.list_machines("log_bucket"):
            self.enable_fast_log()
        arguments = [self.arguments.layout, self.arguments.hosts, self.arguments.index]
        arguments = [sys.executable, script, *arguments, self.output_directory]
        self.start_process("observers", list(map(str, arguments)))

    def start_load(self) -> None:
        """Starts the machine's generator, if it has one."""
        if self.machine.role != "generator":
            return
        nodes = [{"url": url} for url in self.layout.list_urls("compute")]
        cluster = {"admin_token": os.environ["LOGKV_ADMIN_TOKEN"], "compute_nodes": nodes}
        self.data_directory.mkdir(parents=True, exist_ok=True)
        cluster_path = self.data_directory / "cluster.json"
        cluster_path.write_text(json.dumps(cluster))
        options = {
            "cluster": cluster_path,
            "workload": self.arguments.workload,
            "generator-index": self.machine.role_index,
            "generator-count": len(self.layout.list_machines("generator")),
            "rendezvous": self.arguments.name,
            "measurement": self.output_directory / f"{self.arguments.name}.measurement",
        }
        command = [self.arguments.logkv, "bench", *(f"--{k}={v}" for k, v in options.items())]
        (self.output_directory / "generator.log").unlink(missing_ok=True)
        self.start_process("generator", command + self.machine.options + self.arguments.options)

    def wait_for_load(self) -> None:
        """Waits until the generator prints its start time, or until it ends."""
        while self.find_process("generator"):
            log = (self.output_directory / "generator.log").read_text()
            start = re.search(r"^start: (.*)\n", log, re.M)
            if start and self.arguments.event == "start":
                return print(start[1])
            time.sleep(POLL_INTERVAL_S)
        if self.machine.role == "generator" and self.arguments.event == "start":
            raise SystemExit(f"the generator has ended; see {self.output_directory}/generator.log")

    def is_active_sequencer(self) -> bool:
        """Returns whether this machine runs the active sequencer."""
        is_sequencer = self.machine.role == "sequencer"
        return is_sequencer and read_metrics("sequencer").get("logkv_sequencer_active") == 1

    def inject_fault(self, name: str, duration_s: float) -> bool:
        """Injects this machine's part of the fault `name`, and returns whether it has one."""
        if name == "pause_active_sequencer" and self.is_active_sequencer():
            self.send_signal("server", signal.SIGSTOP)
            time.sleep(duration_s)
            self.send_signal("server", signal.SIGCONT)
        elif name == "kill_active_sequencer" and self.is_active_sequencer():
            self.kill_process("server")
            time.sleep(RESTART_DELAY_S)
            self.start_servers()
        elif name == "restart_nodes_with_empty_disks" and self.machine.role == "compute":
            for server_name in self.list_server_names():
                self.send_signal(server_name, signal.SIGKILL)
            for server_name in self.list_server_names():
                self.kill_process(server_name)
            shutil.rmtree(self.data_directory)
            self.start_servers()
        else:
            return False
        return True

    def inject_faults(self) -> None:
        """Injects the workload's external faults that it has code for, and prints their times."""
        start_time = datetime.fromisoformat(self.arguments.start_time).timestamp()
        for fault in tomllib.loads(self.arguments.workload.read_text()).get("faults", []):
            name, fault_time = fault["name"], start_time + parse_seconds(fault["at"])
            if fault_time < time.time():
                print(f"{name}: skipped, since its time {fault['at']} has passed", flush=True)
                continue
            time.sleep(fault_time - time.time())
            offset_s = time.time() - start_time
            if self.inject_fault(name, parse_seconds(fault.get("duration", "0s"))):
                print(f"{name}: {offset_s:.2f} to {time.time() - start_time:.2f} s", flush=True)

    def stop_machine(self) -> None:
        """Ends the processes, deletes their data and compresses the logs and samples."""
        # A generator that is stopped early still writes its measurement.
        self.send_signal("generator", signal.SIGTERM)
        wait_until(lambda: not self.find_process("generator"), "the end of the generator")
        for name in ("generator", "observers", *self.list_server_names()):
            self.kill_process(name)
        for directory in (self.data_directory, self.memory_directory):
            shutil.rmtree(directory, ignore_errors=True)
        for path in [*self.output_directory.glob("*.log"), *self.output_directory.glob("*.jsonl")]:
            with path.open("rb") as source, gzip.open(f"{path}.gz", "ab") as destination:
                shutil.copyfileobj(source, destination)
            path.unlink()


def parse_arguments() -> argparse.Namespace:
    """Parses the command line."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--logkv", required=True, help="the binary")
    parser.add_argument("--layout", required=True, type=Path)
    parser.add_argument("--hosts", required=True, help="all hosts, separated by commas")
    parser.add_argument("--index", required=True, type=int, help="this machine's, in --hosts")
    parser.add_argument("--data-directory", required=True, type=Path)
    parser.add_argument("--memory-directory", required=True, type=Path, help="on tmpfs")
    parser.add_argument("--output-directory", required=True, type=Path)
    commands = parser.add_subparsers(required=True)

    def add_command(name: str, method: Callable[[LocalMachine], None]) -> argparse.ArgumentParser:
        command = commands.add_parser(name, help=method.__doc__)
        command.set_defaults(method=method)
        return command

    add_command("start", LocalMachine.start_machine)
    load = add_command("load", LocalMachine.start_load)
    load.add_argument("workload", type=Path)
    load.add_argument("name", help="of this run, which the store must not have seen")
    load.add_argument("options", nargs=argparse.REMAINDER, help="more options for logkv bench")
    add_command("wait", LocalMachine.wait_for_load).add_argument("event", choices=["start", "end"])
    inject = add_command("inject", LocalMachine.inject_faults)
    inject.add_argument("workload", type=Path)
    inject.add_argument("start_time", help="as `wait start` prints it")
    add_command("stop", LocalMachine.stop_machine)
    arguments = parser.parse_args()
    for name in ("LOGKV_ADMIN_TOKEN", "LOGKV_CLUSTER_SECRETS"):
        if name not in os.environ:
            parser.error(f"set {name} to the same secret on every machine")
    return arguments


if __name__ == "__main__":
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    parsed_arguments = parse_arguments()
    parsed_arguments.method(LocalMachine(parsed_arguments))
