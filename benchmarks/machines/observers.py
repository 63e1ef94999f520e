"""Records a machine's counters, the control and the stages of requests, as JSON Lines.

`machine.py start` runs it, with the arguments LAYOUT HOSTS INDEX OUTPUT_DIRECTORY.

The *control* is the round trip of 8 bytes from the first generator's machine, through a compute
node's, to the first sequencer's. It shows what the network and the hosts cost without logkv.
"""

import asyncio
import itertools
import json
import os
import re
import secrets
import struct
import sys
import threading
import time
import uuid
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from http.client import HTTPConnection, HTTPException
from pathlib import Path
from typing import Any

from layout import METRICS_PORTS, PORTS, Layout, Machine, read_layout

Record = dict[str, Any]

CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
ECHO_PORT = 7490
ECHO_INTERVAL_S = 0.02
ECHO_MESSAGE = struct.Struct("d")
PROBE_INTERVAL_S = 0.1
PROBE_TENANT_COUNT = 8
MAX_PROBED_NODE_COUNT = 16
HTTP_TIMEOUT_S = 15


class RecordFile:
    """A file to which any thread appends records, each with its Unix time."""

    def __init__(self, path: Path) -> None:
        self.file = path.open("ab", buffering=0)

    def write_record(self, record: Record) -> None:
        """Appends `record`."""
        line = json.dumps({"time": round(time.time(), 3)} | record, separators=(",", ":"))
        self.file.write(line.encode() + b"\n")

    def write_periodically(self, read_record: Callable[[], Record], interval_s: float) -> None:
        """Appends a record at each multiple of `interval_s`, without end."""
        while True:
            time.sleep(interval_s - time.time() % interval_s)
            self.write_record(read_record())


def read_metrics(role: str) -> dict[str, float]:
    """Returns the local server's metrics without histogram bins, or none if it does not answer."""
    with suppress(OSError, HTTPException):
        connection = HTTPConnection("127.0.0.1", METRICS_PORTS[role], timeout=2)
        connection.request("GET", "/metrics")
        samples = re.findall(r"^(logkv_.*) (\S+)$", connection.getresponse().read().decode(), re.M)
        return {name: float(value) for name, value in samples if "_bucket{" not in name}
    return {}


def read_bucket_statistics() -> Record:
    """Returns the local stripe's request counts, or none if it does not answer."""
    with suppress(OSError, HTTPException):
        connection = HTTPConnection("127.0.0.1", PORTS["bucket"], timeout=2)
        connection.request("GET", "/_control/stats", headers=create_authorization())
        return dict(json.load(connection.getresponse()))
    return {}


def create_authorization() -> dict[str, str]:
    """Returns the header with the admin token."""
    return {"Authorization": f"Bearer {os.environ['LOGKV_ADMIN_TOKEN']}"}


def read_pool_times(output_directory: Path) -> dict[str, list[int]]:
    """Returns the milliseconds that each thread pool of logkv has run and has waited for a core."""
    times_ms: dict[str, list[int]] = defaultdict(lambda: [0, 0])
    for path in [*output_directory.glob("server*.pid"), output_directory / "generator.pid"]:
        with suppress(OSError, ValueError):
            process_id = int(path.read_text())
            for task in Path(f"/proc/{process_id}/task").iterdir():
                with suppress(OSError):
                    run_ns, wait_ns, _ = map(int, (task / "schedstat").read_text().split())
                    pool = times_ms[(task / "comm").read_text().strip()]
                    pool[0] += run_ns // 1_000_000
                    pool[1] += wait_ns // 1_000_000
    return times_ms


def read_host_counters(output_directory: Path) -> Record:
    """Returns the machine's cumulative counters."""
    cpu_ticks = map(int, Path("/proc/stat").read_text().split()[1:9])
    interface_lines = Path("/proc/net/dev").read_text().replace(":", " ").splitlines()[2:]
    interfaces = (row for row in map(str.split, interface_lines) if row[0] != "lo" and int(row[1]))
    disks = map(str.split, Path("/proc/diskstats").read_text().splitlines())
    return {
        "cpu_ticks": dict(zip(CPU_FIELDS, cpu_ticks, strict=True)),
        "pools_ms": read_pool_times(output_directory),
        # The received bytes and packets, then the sent bytes and packets.
        "network": {row[0]: [int(row[i]) for i in (1, 2, 9, 10)] for row in interfaces},
        # The reads, their sectors and their milliseconds, then the same for the writes.
        "disks": {
            row[2]: [int(row[i]) for i in (3, 5, 6, 7, 9, 10)] for row in disks if int(row[3])
        },
    }


def create_request_id() -> str:
    """Returns a UUID of version 7."""
    time_ms = int(time.time() * 1000)
    return str(uuid.UUID(int=time_ms << 80 | 7 << 76 | 2 << 62 | secrets.randbits(62)))


def send_probes(host: str, method: str, output: RecordFile) -> None:
    """Sends requests of idle tenants to the node on `host`, and records their stages."""
    connection = HTTPConnection(host, PORTS["compute"], timeout=HTTP_TIMEOUT_S)
    for index in itertools.cycle(range(PROBE_TENANT_COUNT)):
        headers, body = create_authorization(), None
        if method == "PUT":
            headers["Idempotency-Key"], body = create_request_id(), b"x" * 1024
        start_time = time.monotonic()
        try:
            connection.request(method, f"/v1/tenants/probe-{index}/keys/key", body, headers)
            response = connection.getresponse()
            response.read()
            status, timing = response.status, response.headers["Server-Timing"] or ""
        except (OSError, HTTPException):
            connection.close()
            status, timing = 0, ""
        stages = {name: float(ms) for name, ms in re.findall(r"(\w+);dur=([\d.]+)", timing)}
        duration_ms = round((time.monotonic() - start_time) * 1000, 2)
        record = {"host": host, "method": method, "status": status, "ms": duration_ms}
        output.write_record(record | {"stages": stages})
        time.sleep(PROBE_INTERVAL_S)


async def connect_to_echo(host: str) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
    """Waits until `host` accepts a connection on ECHO_PORT."""
    while True:
        with suppress(OSError):
            return await asyncio.open_connection(host, ECHO_PORT)
        await asyncio.sleep(1)


async def copy_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    """Copies until `reader` ends."""
    while data := await reader.read(4096):
        writer.write(data)


async def serve_echo(upstream_host: str | None) -> None:
    """Returns each connection's bytes, through `upstream_host` if there is one."""

    async def serve_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        if upstream_host is None:
            return await copy_bytes(reader, writer)
        upstream_reader, upstream_writer = await connect_to_echo(upstream_host)
        await asyncio.gather(
            copy_bytes(reader, upstream_writer), copy_bytes(upstream_reader, writer)
        )

    await (await asyncio.start_server(serve_connection, "0.0.0.0", ECHO_PORT)).serve_forever()


async def measure_control(host: str, output: RecordFile) -> None:
    """Records the round trips through `host`, in an open loop."""
    reader, writer = await connect_to_echo(host)

    async def send_messages() -> None:
        while True:
            writer.write(ECHO_MESSAGE.pack(time.monotonic()))
            await asyncio.sleep(ECHO_INTERVAL_S)

    async def receive_messages() -> None:
        while True:
            (send_time,) = ECHO_MESSAGE.unpack(await reader.readexactly(ECHO_MESSAGE.size))
            duration_ms = round((time.monotonic() - send_time) * 1000, 2)
            output.write_record({"host": host, "ms": duration_ms})

    await asyncio.gather(send_messages(), receive_messages())


async def observe_machine(layout: Layout, machine: Machine, output_directory: Path) -> None:
    """Runs the machine's observers until the process is killed."""

    def start_thread(function: Callable[..., None], *arguments: object) -> None:
        threading.Thread(target=function, args=arguments).start()

    def open_file(name: str) -> RecordFile:
        return RecordFile(output_directory / f"{name}.jsonl")

    start_thread(
        open_file("host").write_periodically, partial(read_host_counters, output_directory), 1
    )
    if machine.role in METRICS_PORTS:
        start_thread(
            open_file("metrics").write_periodically, partial(read_metrics, machine.role), 2
        )
    if machine.role == "bucket":
        start_thread(open_file("requests").write_periodically, read_bucket_statistics, 2)
    node_hosts = [node.host for node in layout.list_machines("compute")][:MAX_PROBED_NODE_COUNT]
    generators = layout.list_machines("generator")
    # The probes' threads would delay the control if one process had both.
    if machine == generators[-1]:
        output = open_file("probes")
        for host, method in itertools.product(node_hosts, ("GET", "PUT")):
            start_thread(send_probes, host, method, output)
    if machine == generators[0]:
        output = open_file("control")
        await asyncio.gather(*(measure_control(host, output) for host in node_hosts))
    elif machine.role in ("sequencer", "compute"):
        await serve_echo(layout.machines[0].host if machine.role == "compute" else None)
    await asyncio.Event().wait()


if __name__ == "__main__":
    run_layout = read_layout(Path(sys.argv[1]), sys.argv[2].split(","))
    local_machine = run_layout.machines[int(sys.argv[3])]
    asyncio.run(observe_machine(run_layout, local_machine, Path(sys.argv[4])))
