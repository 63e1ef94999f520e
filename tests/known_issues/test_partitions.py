"""Partitions and failures of a minority of the hosts."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import logkv
from hosts import Network, partition_processes
from outcomes import check_promise, mark_known_issue
from proxies import TcpProxy
from store import ADMIN_TOKEN, run_cli, start_store, start_thread, wait_until


@mark_known_issue("H14")
def test_nodes_that_restart_in_partition_find_standby():
    """Both sides reach the bucket, which names only the active sequencer."""
    timeout_s = 60
    store, minority_node, *majority_nodes = start_store(
        "--shards=2", node_count=4, network=Network()
    )
    standby = store.add_standby()
    majority_nodes[0].write_values("acme", {"key": "value"})
    for node in majority_nodes:
        node.stop_process()
    # A standby whose roster still lists the stopped nodes claims without a challenge.
    time.sleep(3)
    partition_processes([store.sequencers[0], minority_node], [standby, *majority_nodes])
    for node in majority_nodes:
        node.start_process()
    with ThreadPoolExecutor(3) as executor:
        check_promise(
            any(executor.map(lambda node: node.wait_for_write(timeout_s), majority_nodes)),
            f"the side with the standby and 3 of 4 nodes committed nothing in {timeout_s} s",
        )


@mark_known_issue("G7")
def test_rust_replays_succeed_while_minority_is_partitioned():
    """The client reaches all five nodes, and has each as an endpoint."""
    store, *nodes = start_store("--shards=2", node_count=5, network=Network())
    nodes[0].write_values("acme", {"key": "value"})
    time.sleep(5)
    minority = store.list_replicas("acme")
    assert len(minority) == 2, f"the tenant has {len(minority)} replicas"
    majority = [each for each in store.sequencers + nodes if each not in minority]
    partition_processes(minority, majority)
    time.sleep(10)
    majority[-1].request_json("GET", "/v1/tenants/acme/keys")

    def run_replay(_):
        endpoints = ",".join(node.url for node in random.sample(nodes, len(nodes)))
        return run_cli(endpoints, "history")

    with ThreadPoolExecutor(20) as executor:
        errors = [each.stderr for each in executor.map(run_replay, range(20)) if each.returncode]
    check_promise(not errors, f"{len(errors)} of 20 replays failed: {errors[:1]}")


class LoadBalancer(TcpProxy):
    """Sends each new connection to the first of `nodes` whose /readyz succeeds."""

    def __init__(self, nodes):
        self.nodes = nodes
        super().__init__(None)

    def select_target(self):
        node = next((node for node in self.nodes if node.is_ready()), self.nodes[-1])
        return node.host.ip_address, node.port


@mark_known_issue("NK1")
def test_client_behind_load_balancer_leaves_unready_node():
    """The node keeps the pipeline open, and the client retries on that pipeline."""
    timeout_s = 40
    store, isolated_node, *nodes = start_store("--shards=2", node_count=3, network=Network())
    balancer = LoadBalancer([isolated_node, *nodes])

    def create_client():
        return logkv.Client(balancer.url, ADMIN_TOKEN, tenant="acme", is_direct=True)

    def write_continuously():
        """Without commits, the isolated node would stay ready."""
        while True:
            nodes[0].open_connection().put_key("other", "key")
            time.sleep(0.3)

    def try_put(client):
        try:
            client.put("key", "value")
        except (logkv.UnavailableError, logkv.OutcomeUnknownError):
            return False
        return True

    open_client = create_client()
    assert try_put(open_client), "a put failed before the partition"
    start_thread(write_continuously)
    partition_processes([isolated_node], store.sequencers)
    assert wait_until(lambda: not isolated_node.is_ready(), 30), "the isolated node is ready"
    assert wait_until(lambda: try_put(create_client()), 30), "a new client's put failed"
    check_promise(
        wait_until(lambda: try_put(open_client), timeout_s),
        f"every put of the open client failed for {timeout_s} s, while a new client's succeeded",
    )
