"""The write rates of the shards, after an outage and on full links."""

import json
import signal
import subprocess
import time
from pathlib import Path

from hosts import SUBNET, Network, run_shell
from outcomes import check_promise, mark_known_issue
from store import ADMIN_TOKEN, StandInStore, get_binary, start_thread, wait_until

SLOW_INDEX_PUTS = [{"method": "PUT", "prefix": "index/", "action": "delay", "delay_ms": 1000}]
BURST_DURATION_S = 4
LIMIT_DURATION_S = 35
WRITES_AND_GETS = """
duration = "45s"
operations = [{ kind = "write", rate_per_s = 3000 }, { kind = "get", rate_per_s = 500 }]
data = { tenant_count = 400, key_count = 20_000, value_size_bytes = 1024, value_size_sigma = 0.5 }
"""


def list_light_refusals_after_pause(node, pause_s):
    """Pauses `node`, and returns the errors of a light tenant's puts beside a burst."""
    node.wait_for_empty_tail()
    node.write_values("heavy", {"first": "value"})
    node.child.send_signal(signal.SIGSTOP)
    time.sleep(pause_s)
    node.child.send_signal(signal.SIGCONT)
    deadline = time.monotonic() + BURST_DURATION_S

    def write_transactions():
        connection = node.open_connection()
        body = {"mutations": [{"op": "put", "key": f"{key}", "value": "v"} for key in range(50)]}
        while time.monotonic() < deadline:
            if connection.send_request("POST", "/v1/tenants/heavy/transactions", body)[0] != 200:
                time.sleep(0.1)

    for _ in range(16):
        start_thread(write_transactions)
    connection, refusals = node.open_connection(), []
    while time.monotonic() < deadline:
        status, response = connection.put_key("light", "key")
        assert status in (200, 429), f"the put returned {status} {response}"
        if status == 429:
            refusals.append(response)
        time.sleep(0.05)
    return refusals


@mark_known_issue("RA1")
def test_burst_after_an_outage_refuses_no_write_of_a_light_tenant():
    store = StandInStore()
    store.add_sequencer("--shards=1", "--max-tail-records=4000")
    node = store.add_node()
    store.set_bucket_faults(SLOW_INDEX_PUTS)
    control_refusals = list_light_refusals_after_pause(node, pause_s=0)
    assert not control_refusals, f"without a pause, the light tenant got {control_refusals[0]}"
    refusals = list_light_refusals_after_pause(node, pause_s=12)
    check_promise(not refusals, f"{len(refusals)} puts were refused: {refusals[:1]}")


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
