"""The refused writes of one tenant in the sequencer's queue."""

import signal

from http2 import GrpcConnection
from logkv.v1 import logkv_pb2 as messages
from outcomes import check_promise, mark_known_issue
from store import create_request_id, start_store

BATCH_SIZE, BATCH_COUNT = 1000, 100
# The bursts of a token's two budgets on a single node are 30,000 writes.
MAX_FORWARDED_COUNT = 60_000


@mark_known_issue("SE22")
def test_refused_writes_are_bounded_while_the_sequencer_is_slow_to_answer():
    """Other tenants' writes wait behind each write that the node forwards."""
    store, node = start_store(profile="instant")
    pipeline = GrpcConnection(node.port, node.create_token("acme")).open_call("Pipeline")
    node.request_json("PUT", "/v1/tenants/acme/limits", {"writes_per_s": 0})
    put = {"put": {"tenant": "acme", "key": "k", "value": b""}}
    batch = messages.RequestBatch(requests=[put] * BATCH_SIZE)
    sequencer = store.sequencers[0].child
    sequencer.send_signal(signal.SIGSTOP)
    for _ in range(BATCH_COUNT):
        pipeline.send_message(batch)
    # The node answers a request without an operation once it has read the earlier batches.
    pipeline.send_message(messages.RequestBatch(requests=[{"id": 1}]), is_last=True)
    forwarded_count = 0
    while response_batch := pipeline.receive_message(messages.ResponseBatch):
        for response in response_batch.responses:
            if response.id == 1:
                sequencer.send_signal(signal.SIGCONT)
            # These are the errors of a write that was sent, in one epoch or in two.
            forwarded_count += response.error.HasField("request_id")
    check_promise(
        forwarded_count <= MAX_FORWARDED_COUNT, f"the node forwarded {forwarded_count} writes"
    )


def check_forwarded_count(offset_s):
    """Repeats one put whose request ID's time is `offset_s` from now."""
    _store, node = start_store(profile="instant")
    pipeline = GrpcConnection(node.port, node.create_token("acme")).open_call("Pipeline")
    request_id = create_request_id(offset_s).bytes
    put = {"put": {"tenant": "acme", "key": "k", "value": b"", "request_id": request_id}}
    batch = messages.RequestBatch(requests=[put] * BATCH_SIZE)
    for index in range(BATCH_COUNT):
        pipeline.send_message(batch, is_last=index == BATCH_COUNT - 1)
    forwarded_count = 0
    while response_batch := pipeline.receive_message(messages.ResponseBatch):
        # A node's own refusal is `throttled`, and does not name the request ID.
        forwarded_count += sum(
            each.error.code != messages.ERROR_CODE_THROTTLED or each.error.HasField("request_id")
            for each in response_batch.responses
        )
    check_promise(
        forwarded_count <= MAX_FORWARDED_COUNT, f"the node forwarded {forwarded_count} writes"
    )


@mark_known_issue("SE22")
def test_repeats_of_a_committed_write_are_bounded():
    check_forwarded_count(offset_s=0)


@mark_known_issue("SE22")
def test_writes_with_a_future_request_id_are_bounded():
    check_forwarded_count(offset_s=3600)


@mark_known_issue("SE22")
def test_writes_with_an_expired_request_id_are_bounded():
    check_forwarded_count(offset_s=-3600)
