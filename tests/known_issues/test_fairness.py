"""One tenant or client that takes what others need."""

from http2 import GrpcConnection
from logkv.v1 import logkv_pb2 as messages
from outcomes import check_latency, mark_known_issue
from store import start_store, start_thread


@mark_known_issue("I8")
def test_conditional_writes_on_many_pipelines_do_not_stall_other_tenants():
    """Each of 100 pipelines has one batch of 100 transactions with 999 conditions in flight."""
    _, node = start_store("--shards=4")
    token, connection = node.create_token("heavy"), node.open_connection(node.create_token("other"))
    transaction = {
        "tenant": "heavy",
        "conditions": [{"key": f"k{index}"} for index in range(999)],
        "mutations": [{"key": "key", "value": b"1"}],
    }
    batch = messages.RequestBatch(requests=[{"transact": transaction}] * 100)

    def run_pipeline():
        stream = GrpcConnection(node.port, token).open_call("Pipeline")
        while True:
            stream.send_message(batch)
            response_count = 0
            while response_count < len(batch.requests):
                response_count += len(stream.receive_message(messages.ResponseBatch).responses)

    node.confine_to_busy_core(core_index=0, loop_count=2)
    for _ in range(100):
        start_thread(run_pipeline)
    check_latency(lambda: connection.put_key("other", "key"), "another tenant's put", 5, 90)
