"""Assigns the roles of a layout file to a list of hosts."""

import tomllib
from dataclasses import dataclass
from pathlib import Path

ROLES = ("sequencer", "compute", "bucket", "log_bucket", "generator")
PORTS = {"bucket": 7460, "log_bucket": 7460, "sequencer": 7470, "compute": 7480}
METRICS_PORTS = {"sequencer": 7471, "compute": 7480}


@dataclass(frozen=True)
class Machine:
    """One host and its role."""

    host: str
    role: str
    role_index: int
    zone: str
    options: list[str]
    process_count: int

    def list_ports(self) -> range:
        """Returns the ports of the machine's servers."""
        return range(PORTS[self.role], PORTS[self.role] + self.process_count)


@dataclass(frozen=True)
class Layout:
    """The machines of a run, in the order of the hosts."""

    machines: list[Machine]

    def list_machines(self, role: str) -> list[Machine]:
        """Returns the machines with `role`."""
        return [machine for machine in self.machines if machine.role == role]

    def list_urls(self, role: str) -> list[str]:
        """Returns the URLs of the servers with `role`."""
        machines = self.list_machines(role)
        return [f"http://{it.host}:{port}" for it in machines for port in it.list_ports()]


def read_layout(path: Path, hosts: list[str]) -> Layout:
    """Reads the layout file at `path`, which must have as many machines as there are `hosts`."""
    fields = tomllib.loads(path.read_text())
    roles = filter(fields.__contains__, ROLES)
    slots = [(role, index) for role in roles for index in range(fields[role]["machine_count"])]
    if len(slots) != len(hosts):
        raise SystemExit(f"{path} has {len(slots)} machines, but --hosts has {len(hosts)}")
    machines = [
        Machine(
            host,
            role,
            index,
            f"zone-{index % fields['zone_count']}",
            fields[role]["options"],
            fields[role].get("process_count", 1) if role == "compute" else 1,
        )
        for host, (role, index) in zip(hosts, slots, strict=True)
    ]
    return Layout(machines)
