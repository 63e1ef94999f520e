"""Requests that fail after a fault has been detected, or has ended."""

import json
import re
import subprocess
from pathlib import Path

from hosts import Network, run_shell
from outcomes import check_promise, mark_known_issue
from store import ADMIN_TOKEN, StandInStore, get_binary, wait_until

UNIFORM_GETS = """
duration = "25s"
settle_time = "10s"
operations = [{ kind = "get", rate_per_s = 1000, keys = "uniform" }]
limits = [{ operation = "get", min_success_ratio = 1.0 }]
data = { tenant_count = 1, key_count = 20_000, value_size_bytes = 4000, value_size_sigma = 0.0 }
"""


def run_gets_during_partition(lost_replica_count):
    """Returns the Rust client's failures. A new replica needs over 30 s to load the shard."""
    store = StandInStore(network=Network())
    store.add_sequencer("--shards=4")
    nodes = store.add_nodes(5, memory_size="256MiB")
    cluster = {"admin_token": ADMIN_TOKEN, "compute_nodes": [{"url": node.url} for node in nodes]}
    Path("cluster.json").write_text(json.dumps(cluster))
    Path("gets.toml").write_text(UNIFORM_GETS)
    output_path = Path("bench.log")
    command = [get_binary(), "bench", "--cluster=cluster.json", "--workload=gets.toml"]
    with output_path.open("w") as output_file:
        bench = subprocess.Popen(command, stdout=output_file, stderr=output_file)
    assert wait_until(lambda: "run:" in output_path.read_text(), 120), output_path.read_text()
    tenant = nodes[0].request_json("GET", "/v1/tenants")["tenants"][0]["tenant"]
    replicas = store.list_replicas(tenant)
    assert len(replicas) == 2, f"the shard has {len(replicas)} replicas"
    for node in nodes:
        if node not in replicas:
            node.host.limit_inbound_rate("20mbit")
    for node in replicas[:lost_replica_count]:
        run_shell("ip link set eth0 down", node.host.command_prefix)
    bench.wait()
    report = output_path.read_text()
    assert " 0 violations; " in report.strip().rpartition("\n")[2], report
    return re.findall(r"(?m)^failures +(.*)", report)


@mark_known_issue("H20")
def test_partition_of_both_replicas_fails_no_get():
    failures = run_gets_during_partition(lost_replica_count=2)
    check_promise(not failures, "; ".join(failures))
