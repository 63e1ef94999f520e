"""A tenant whose writes delay the requests of another."""

import itertools
import os
import time

from http2 import GrpcConnection
from logkv.v1 import logkv_pb2 as messages
from outcomes import check_latency, mark_known_issue
from store import hash_tenant, start_store, start_thread, wait_until


def import_keys(node, token):
    """Keeps 10 transactions of 1,000 keys in flight on one pipeline."""
    mutations = [{"key": os.urandom(8).hex(), "value": b"1"} for _ in range(1000)]
    transaction = {"tenant": "heavy", "mutations": mutations}
    batch = messages.RequestBatch(requests=[{"transact": transaction}] * 10)
    stream = GrpcConnection(node.port, token).open_call("Pipeline")
    while True:
        stream.send_message(batch)
        responses = []
        while len(responses) < len(batch.requests):
            responses += stream.receive_message(messages.ResponseBatch).responses
        if any(response.HasField("error") for response in responses):
            time.sleep(0.1)


@mark_known_issue("I12")
def test_import_through_non_replica_does_not_stall_reads_of_its_shard():
    """The replica is slower than the sequencer, and paces only the writes that it takes itself."""
    options = ["--shards=2", "--replicas=1", "--max-tail-records=10000000"]
    store, *nodes = start_store(*options, node_count=2, profile="instant")
    names = (f"light-{index}" for index in itertools.count())
    tenant = next(name for name in names if hash_tenant(name) >> 56 == hash_tenant("heavy") >> 56)
    assert wait_until(lambda: len(store.list_replicas("heavy")) == 1, 40), "no single replica"
    [replica] = store.list_replicas("heavy")
    [other_node] = set(nodes) - {replica}
    token = replica.create_token("heavy")
    connection = replica.open_connection(replica.create_token(tenant))
    replica.write_values(tenant, {"key": "value"})
    replica.confine_to_busy_core(core_index=-1, loop_count=3)
    for _ in range(16):
        start_thread(import_keys, other_node, token)
    check_latency(lambda: connection.get_key(tenant, "key"), "another tenant's get", 4, 30, 0.02)
