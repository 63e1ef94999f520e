"""Hosts as network namespaces on one bridge."""

import subprocess
import uuid
from pathlib import Path

SUBNET = "10.222.0"


def run_shell(command, command_prefix=()):
    subprocess.run([*command_prefix, "sh", "-ec", command], check=True)


class Host:
    """A network namespace with its own boot ID."""

    def __init__(self, index):
        self.index, self.ip_address = index, f"{SUBNET}.{index}"
        self.namespace = subprocess.Popen(
            ["unshare", "--net", "--mount", "sh", "-c", "echo; exec cat"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        self.namespace.stdout.readline()
        self.command_prefix = ["nsenter", "--net", "--mount", f"--target={self.namespace.pid}"]
        boot_id_path = Path(f"boot-id-{index}").resolve()
        boot_id_path.write_text(f"{uuid.uuid4()}\n")
        run_shell(f"""
            ip link add host{index} type veth peer name eth0 netns {self.namespace.pid}
            ip link set host{index} master bridge0 up""")
        host_commands = f"""
            ip link set lo up
            ip address add {self.ip_address}/24 dev eth0
            ip link set eth0 up
            mount --bind {boot_id_path} /proc/sys/kernel/random/boot_id"""
        run_shell(host_commands, self.command_prefix)

    def limit_inbound_rate(self, rate):
        run_shell(f"tc qdisc add dev host{self.index} root tbf rate {rate} burst 64kb latency 20ms")


class Network:
    """The test's own process has address 1, and reaches every host."""

    def __init__(self):
        self.hosts = []
        run_shell(f"""
            ip link add bridge0 type bridge
            ip address add {SUBNET}.1/24 dev bridge0
            ip link set bridge0 address 02:00:00:00:00:01 up""")

    def add_host(self):
        self.hosts.append(Host(len(self.hosts) + 2))
        return self.hosts[-1]
