"""The faults and procedures, each with the limits that it must meet."""

import time
from collections.abc import Callable
from dataclasses import dataclass, field
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM
from subprocess import Popen

from network import isolate_hosts, reconnect_hosts

from cluster import NODES, SEQUENCERS, SPARE_NODES, ZONES, Cluster, get_zone

WARM_PROBE = "/readyz?warm=true"
FAULT_DURATION_S = 30


@dataclass
class Phase:
    """An interval that ends when the next one starts."""

    name: str
    normal_after_s: int = 0
    # The bytes that may be downloaded beside the new writes, relative to those of all replicas.
    max_download_ratio: float | None = None
    is_cold_start: bool = False
    start_time: float = field(default_factory=time.time)


@dataclass
class Experiment:
    """What a scenario acts on."""

    cluster: Cluster
    load_time_s: float
    # How long a slow process stops, and then runs.
    stop_time_s: float
    # While it is stopped, the first node's disk stalls.
    disk_process: Popen[bytes] | None = None
    phases: list[Phase] = field(default_factory=list)


def _list_active_zone(cluster: Cluster) -> list[int]:
    zone = get_zone(cluster.find_active_sequencer())
    return [host for host in SEQUENCERS + NODES if get_zone(host) == zone]


def kill_zone(experiment: Experiment) -> None:
    """Kill the active sequencer's zone, and start it with its disks after half a load time."""
    hosts = _list_active_zone(experiment.cluster)
    experiment.phases.append(Phase("zone is killed", normal_after_s=10))
    experiment.cluster.stop_processes(hosts, SIGKILL)
    time.sleep(experiment.load_time_s / 2)
    experiment.phases.append(Phase("zone returns"))
    experiment.cluster.start_servers(hosts)
    experiment.cluster.wait_for_probe(NODES, WARM_PROBE)


def cut_off_zone(experiment: Experiment) -> None:
    """Drop the packets to and from the active sequencer's zone for half a load time."""
    hosts = _list_active_zone(experiment.cluster)
    experiment.phases.append(Phase("zone is cut off", normal_after_s=10))
    isolate_hosts(hosts)
    time.sleep(experiment.load_time_s / 2)
    experiment.phases.append(Phase("zone returns"))
    reconnect_hosts(hosts)
    experiment.cluster.wait_for_probe(NODES, WARM_PROBE)


def restart_nodes(experiment: Experiment) -> None:
    """Restart each node with its disk, 2 s after the previous one is ready."""
    cluster = experiment.cluster
    experiment.phases.append(Phase("rolling restart", max_download_ratio=0.05))
    for host in NODES:
        cluster.stop_processes([host], SIGTERM)
        cluster.start_servers([host])
        cluster.wait_for_probe([host], "/readyz")
        time.sleep(2)


def replace_disks(experiment: Experiment) -> None:
    """Restart each node with an empty disk, after the previous one is warm."""
    cluster = experiment.cluster
    experiment.phases.append(Phase("restart with empty disks", max_download_ratio=1.2))
    for host in NODES:
        cluster.stop_processes([host], SIGTERM)
        cluster.delete_caches([host])
        cluster.start_servers([host])
        cluster.wait_for_probe([host], WARM_PROBE)


def replace_nodes(experiment: Experiment) -> None:
    """In one zone at a time, start new nodes and drain the old ones."""
    cluster = experiment.cluster
    experiment.phases.append(Phase("replacement", max_download_ratio=1.2))
    for zone in ZONES:
        old_hosts = [host for host in NODES if get_zone(host) == zone]
        new_hosts = [host for host in SPARE_NODES if get_zone(host) == zone]
        cluster.start_servers(new_hosts)
        cluster.wait_for_probe(new_hosts, "/readyz")
        cluster.drain_nodes(old_hosts)
        cluster.stop_processes(old_hosts, SIGTERM)


def halve_nodes(experiment: Experiment) -> None:
    """Drain and stop four of the nine nodes."""
    hosts = NODES[: len(NODES) // 2]
    experiment.phases.append(Phase("halving", max_download_ratio=1.2 * len(hosts) / len(NODES)))
    experiment.cluster.drain_nodes(hosts)
    experiment.cluster.stop_processes(hosts, SIGTERM)


def double_nodes(experiment: Experiment) -> None:
    """Start nine more nodes, which need half a load time for their shares."""
    experiment.phases.append(Phase("doubling", max_download_ratio=1.2 / 2))
    experiment.cluster.start_servers(SPARE_NODES)
    time.sleep(experiment.load_time_s)
    experiment.cluster.wait_for_probe(SPARE_NODES, WARM_PROBE)


def restart_cold(experiment: Experiment) -> None:
    """Kill all nodes, and start them with empty disks."""
    cluster = experiment.cluster
    experiment.phases.append(Phase("cold start", max_download_ratio=1.2, is_cold_start=True))
    cluster.stop_processes(NODES, SIGKILL)
    cluster.delete_caches(NODES)
    cluster.start_servers(NODES)
    cluster.wait_for_probe(NODES, WARM_PROBE)


def _run_duty_cycle(
    experiment: Experiment, process: Popen[bytes] | None, phase: Phase, stop_time_s: float
) -> None:
    assert process, f"the phase {phase.name!r} needs a process to stop"
    experiment.phases.append(phase)
    end_time = phase.start_time + FAULT_DURATION_S
    while time.time() < end_time:
        for signal_number in (SIGSTOP, SIGCONT):
            process.send_signal(signal_number)
            time.sleep(max(0, min(stop_time_s, end_time - time.time())))
    experiment.phases.append(Phase("recovery"))


def slow_down_node(experiment: Experiment) -> None:
    """Stop a node for half of the time."""
    phase = Phase("slow node", normal_after_s=5, max_download_ratio=0.05)
    process = experiment.cluster.processes[NODES[0]]
    _run_duty_cycle(experiment, process, phase, experiment.stop_time_s)


def slow_down_sequencer(experiment: Experiment) -> None:
    """Stop the active sequencer for half of the time."""
    phase = Phase("slow sequencer", normal_after_s=10)
    process = experiment.cluster.processes[experiment.cluster.find_active_sequencer()]
    _run_duty_cycle(experiment, process, phase, experiment.stop_time_s)


def slow_down_disk(experiment: Experiment) -> None:
    """Stop a node's disk for half of the time. It needs bindfs."""
    phase = Phase("slow disk", normal_after_s=5, max_download_ratio=0.05)
    _run_duty_cycle(experiment, experiment.disk_process, phase, experiment.stop_time_s)


def stall_disk(experiment: Experiment) -> None:
    """Stop a node's disk for 30 s. It needs bindfs."""
    phase = Phase("stalled disk", normal_after_s=5, max_download_ratio=0.05)
    _run_duty_cycle(experiment, experiment.disk_process, phase, FAULT_DURATION_S)


SCENARIOS: dict[str, Callable[[Experiment], None]] = {
    scenario.__name__.replace("_", "-"): scenario
    for scenario in (
        kill_zone,
        cut_off_zone,
        restart_nodes,
        replace_disks,
        replace_nodes,
        halve_nodes,
        double_nodes,
        restart_cold,
        slow_down_node,
        slow_down_sequencer,
        slow_down_disk,
        stall_disk,
    )
}
