"""Partitions and failures of a minority of the hosts."""

import time
from concurrent.futures import ThreadPoolExecutor

from hosts import Network, partition_processes
from outcomes import check_promise, mark_known_issue
from store import start_store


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
