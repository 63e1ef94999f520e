"""Hosts in network namespaces, inside one namespace that reaches nothing else.

A host is the last number of its address. This process and the bucket are `BUCKET_HOST`.
"""

import os
import re
import subprocess
import sys
from collections.abc import Iterable

BUCKET_HOST = 1
BUCKET_PORT = 7460
# The depth of a limited link's queue.
QUEUE_TIME_S = 0.25


def enter_namespace() -> None:
    """Execute the script again in new network and mount namespaces, unless it is in them."""
    if "LOGKV_HAS_NAMESPACE" not in os.environ:
        command = ["unshare", "--net", "--mount", sys.executable, *sys.argv]
        os.execvpe("unshare", command, {**os.environ, "LOGKV_HAS_NAMESPACE": "1"})


def get_address(host: int) -> str:
    """Return the IP address of `host`."""
    return f"192.0.2.{host}"


def get_command_prefix(host: int) -> list[str]:
    """Return the arguments that run a command on `host`."""
    return [] if host == BUCKET_HOST else ["nsenter", f"--net=/run/netns/host{host}"]


def _run_batch(program: str, commands: Iterable[str]) -> None:
    command = [*program.split(), "-batch", "-"]
    subprocess.run(command, input="\n".join(commands), text=True, check=True)


def create_hosts(hosts: list[int]) -> None:
    """Connect `hosts` by a bridge. Neighbors are static, so a partition returns no error."""
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/run"], check=True)
    _run_batch("ip", (f"link add name {name} up type bridge" for name in ("eth0", "isolated")))
    for host in hosts:
        link = f"link add name port{host} up master eth0 type veth peer name eth0 netns host{host}"
        _run_batch("ip", [f"netns add host{host}", link])
    all_hosts = [BUCKET_HOST, *hosts]
    for host in all_hosts:
        commands = [
            "link set lo up",
            f"link set eth0 address 02:00:00:00:00:{host:02x} up",
            f"address add {get_address(host)}/24 dev eth0",
        ]
        commands += (
            f"neighbor add {get_address(peer)} lladdr 02:00:00:00:00:{peer:02x} dev eth0"
            for peer in all_hosts
        )
        _run_batch("ip" if host == BUCKET_HOST else f"ip -n host{host}", commands)


def isolate_hosts(hosts: Iterable[int]) -> None:
    """Drop all packets between `hosts` and the other hosts."""
    _run_batch("ip", (f"link set port{host} master isolated" for host in hosts))


def reconnect_hosts(hosts: Iterable[int]) -> None:
    """Undo `isolate_hosts`."""
    _run_batch("ip", (f"link set port{host} master eth0" for host in hosts))


def limit_downloads(host: int, bytes_per_s: float) -> None:
    """Limit what the bucket sends to `host`."""
    port, queue_bytes = f"dev port{host}", max(256 << 10, int(bytes_per_s * QUEUE_TIME_S))
    commands = [
        f"qdisc add {port} root handle 1: htb direct_qlen 100000",
        f"class add {port} parent 1: classid 1:1 htb rate {bytes_per_s:.0f}bps burst 128k"
        " cburst 128k quantum 65536",
        f"qdisc add {port} parent 1:1 bfifo limit {queue_bytes}",
        f"filter add {port} parent 1: protocol ip u32 match ip sport {BUCKET_PORT} 0xffff"
        " flowid 1:1",
    ]
    _run_batch("tc", commands)


def count_downloaded_bytes(host: int) -> int:
    """Return what the bucket has sent to `host` since `limit_downloads`, with packet headers."""
    output = subprocess.check_output(f"tc -s class show dev port{host}".split(), text=True)
    return int(re.findall(r"Sent (\d+) bytes", output)[0])
