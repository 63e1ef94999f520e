#!/usr/bin/env python3
"""Counts the TCP packets and the CPU time of a cluster that `logkv up` or `logkv bench` runs.

It compares the kernel's counters of each socket at the start and the end of an interval, so it
needs Linux and `ss`, and omits the sockets that closed meanwhile. Packets of both directions count,
and so do bare acknowledgements.
"""

import argparse
import json
import os
import re
import subprocess
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

SOCKET_PATTERN = re.compile(r"^\d+\s+\d+\s+(\S+)\s+(\S+)\s+users:.*?pid=(\d+)")


@dataclass(frozen=True)
class Socket:
    """The counters of one end of a connection."""

    process_id: int
    packet_count: int


def read_sockets() -> dict[tuple[str, str], Socket]:
    """Returns the established sockets by their local and remote addresses."""
    command = ["ss", "-tinpHO", "state", "established"]
    sockets = {}
    for line in subprocess.check_output(command, text=True).splitlines():
        if match := SOCKET_PATTERN.match(line):
            packet_count = sum(map(int, re.findall(r" segs_(?:in|out):(\d+)", line)))
            sockets[match[1], match[2]] = Socket(int(match[3]), packet_count)
    return sockets


def read_cpu_time_s(process_id: int) -> float:
    """Returns the user and system time of a process."""
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_roles(path: Path) -> dict[int, str]:
    """Returns the role of each process in the cluster file at `path`."""
    cluster = json.loads(path.read_text())
    roles = {node["pid"]: "node" for node in cluster["compute_nodes"]}
    roles[cluster["bucket"]["pid"]] = "bucket"
    sequencers = [sequencer["pid"] for sequencer in cluster["sequencers"]]
    socket_counts = Counter(socket.process_id for socket in read_sockets().values())
    roles |= dict.fromkeys(sequencers, "standby")
    roles[max(sequencers, key=lambda process_id: socket_counts[process_id])] = "sequencer"
    return roles


def main() -> None:
    """Prints each role's cores, and its packets a second by the role of the peer."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_file", type=Path, help="the cluster.json in the data directory")
    parser.add_argument("--duration", type=float, default=10, help="seconds (default: 10)")
    arguments = parser.parse_args()
    roles = read_roles(arguments.cluster_file)
    start_sockets, start = read_sockets(), time.monotonic()
    start_times = {process_id: read_cpu_time_s(process_id) for process_id in roles}
    time.sleep(arguments.duration)
    sockets, duration_s = read_sockets(), time.monotonic() - start
    packet_counts: dict[str, Counter[str]] = {role: Counter() for role in roles.values()}
    for (local, remote), socket in sockets.items():
        if role := roles.get(socket.process_id):
            earlier, peer = start_sockets.get((local, remote)), sockets.get((remote, local))
            peer_role = roles.get(peer.process_id, "client") if peer else "client"
            earlier_count = earlier.packet_count if earlier else 0
            packet_counts[role][peer_role] += socket.packet_count - earlier_count
    for role, counts in packet_counts.items():
        process_ids = [process_id for process_id in roles if roles[process_id] == role]
        cpu_time_s = sum(read_cpu_time_s(it) - start_times[it] for it in process_ids)
        peers = counts.most_common()
        parts = ", ".join(f"{peer} {count / duration_s:.0f}" for peer, count in peers)
        rate = counts.total() / duration_s
        print(f"{role}: {cpu_time_s / duration_s:.2f} cores, {rate:.0f} packets/s ({parts})")


if __name__ == "__main__":
    main()
