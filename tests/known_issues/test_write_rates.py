"""The write rates of the shards on full links."""

import json
import subprocess
import time
from pathlib import Path

from hosts import SUBNET, Network, run_shell
from outcomes import check_promise, mark_known_issue
from store import ADMIN_TOKEN, StandInStore, get_binary, wait_until

LIMIT_DURATION_S = 35
WRITES_AND_GETS = """
duration = "45s"
operations = [{ kind = "write", rate_per_s = 3000 }, { kind = "get", rate_per_s = 500 }]
data = { tenant_count = 400, key_count = 20_000, value_size_bytes = 1024, value_size_sigma = 0.5 }
"""


def limit_cluster_traffic(node, rate):
    """Limits what `node` receives, except its clients' requests and packets below 512 bytes."""
    device = f"dev host{node.host.index}"
    add_filter = f"tc filter add {device} parent 1: protocol ip prio 1 u32"
    run_shell(f"""
        tc qdisc add {device} root handle 1: htb default 20
        tc class add {device} parent 1: classid 1:10 htb rate 10gbit quantum 65536
        tc class add {device} parent 1: classid 1:20 htb rate {rate} burst 128k cburst 128k
        tc qdisc add {device} parent 1:20 bfifo limit 200000
        {add_filter} match ip src {SUBNET}.1 match ip dport {node.port} 0xffff flowid 1:10
        {add_filter} match u16 0 0xfe00 at 2 flowid 1:10""")


@mark_known_issue("RA2")
def test_writes_above_the_capacity_of_the_nodes_links_fail_no_get():
    """Each node's replicas need about 14 Mbit/s of the log."""
    store = StandInStore(network=Network())
    store.add_sequencer("--shards=4", memory_size="512MiB")
    nodes = store.add_nodes(4, memory_size="256MiB")
    cluster = {"admin_token": ADMIN_TOKEN, "compute_nodes": [{"url": node.url} for node in nodes]}
    Path("cluster.json").write_text(json.dumps(cluster))
    Path("workload.toml").write_text(WRITES_AND_GETS)
    log_path = Path("bench.log")
    command = [get_binary(), "bench", "--cluster=cluster.json", "--workload=workload.toml"]
    with log_path.open("w") as log_file:
        bench = subprocess.Popen([*command, "--json"], stdout=subprocess.PIPE, stderr=log_file)
    assert wait_until(lambda: "run:" in log_path.read_text(), 120), log_path.read_text()
    for node in nodes:
        limit_cluster_traffic(node, "10mbit")
    time.sleep(LIMIT_DURATION_S)
    for node in nodes:
        run_shell(f"tc qdisc del dev host{node.host.index} root")
    report = json.loads(bench.communicate()[0])
    assert report["violation_count"] == 0, report
    failure_counts = report["operations"]["get"]["failure_counts"]
    check_promise(not failure_counts, f"the gets' failures are {failure_counts}")
