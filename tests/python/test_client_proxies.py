"""The Python client behind a proxy that sends each call or connection to another node."""

import asyncio

import pytest

import logkv
from logkv.v1 import admin_pb2 as admin
from logkv.v1 import logkv_pb2 as v1
from scripted_proxy import frame_message, run_with_proxy, serve_pipeline

START = v1.ChangeBatch(resume_txid=1, through_txid=2)
TRANSACTION = {"txid": 2, "request_id": bytes(16)}
CHANGE = v1.ChangeBatch(transactions=[TRANSACTION], resume_txid=2, through_txid=2)


async def read_first_txid(client, method):
    return (await anext(await getattr(client, method.lower())())).txid


@pytest.mark.parametrize("method", ["Watch", "History"])
@pytest.mark.parametrize("fault", ["silent at once", "silent later", "no trailers"])
def test_stream_continues_after_its_node_fails(method, fault, monkeypatch):
    monkeypatch.setattr("logkv._connection._REPEAT_INTERVAL_S", 0.1, raising=False)
    # A call without trailers must end at once, and not for its silence.
    probe_interval_s = 1000 if fault == "no trailers" else 0.1
    monkeypatch.setattr("logkv._connection._STREAM_PROBE_INTERVAL_S", probe_interval_s)

    async def serve_stream(call):
        if call.index > 0 or fault != "silent at once":
            call.send_message(START)
        if call.index > 0:
            call.send_message(CHANGE)
        elif fault == "no trailers":
            call.send_bytes(b"", end_stream=True)

    txid = run_with_proxy(lambda client: read_first_txid(client, method), **{method: serve_stream})
    assert txid == 2


def test_heartbeats_return_no_batch():
    async def serve_watch(call):
        for batch in [START, START, START, CHANGE]:
            call.send_message(batch)

    async def read_batch(client):
        return await (await client.watch()).read_batch()

    assert [each.txid for each in run_with_proxy(read_batch, Watch=serve_watch)] == [2]


def test_slow_message_is_not_silence(monkeypatch):
    """The node answers no probe until the message ends, as on a link that the message fills."""
    monkeypatch.setattr("logkv._connection._STREAM_PROBE_INTERVAL_S", 0.1)
    pipelines, has_started = [], asyncio.Event()
    change = v1.ChangeBatch(transactions=[{**TRANSACTION, "writer": "w" * 300}], resume_txid=2)

    async def answer_until_watch(call):
        pipelines.append(asyncio.create_task(serve_pipeline(call)))
        await has_started.wait()
        pipelines[-1].cancel()

    async def serve_watch(call):
        call.send_message(START)
        has_started.set()
        for byte in frame_message(change):
            call.send_bytes(bytes([byte]))
            await asyncio.sleep(0.01)

    handlers = {"Pipeline": answer_until_watch, "Watch": serve_watch}
    assert run_with_proxy(lambda client: read_first_txid(client, "Watch"), **handlers) == 2
    assert len(pipelines) == 1


def test_admin_call_passes_a_silent_node(monkeypatch):
    monkeypatch.setattr("logkv._connection._REPEAT_INTERVAL_S", 0.1, raising=False)

    async def serve_revocation(call):
        if call.index == 2:
            call.send_message(admin.Acknowledgement())

    run_with_proxy(lambda client: client.revoke_token("id"), RevokeToken=serve_revocation)


def test_refused_repeat_of_an_unanswered_change_has_an_unknown_outcome(monkeypatch):
    monkeypatch.setattr("logkv._connection._REPEAT_INTERVAL_S", 0.1, raising=False)

    async def serve_revocation(call):
        if call.index > 0:
            headers = {":status": "200", "content-type": "application/grpc", "grpc-status": "7"}
            call.connection.send_headers(call.stream_id, headers.items(), end_stream=True)
            call.writer.write(call.connection.data_to_send())

    async def revoke_token(client):
        with pytest.raises(logkv.OutcomeUnknownError):
            await client.revoke_token("id")

    run_with_proxy(revoke_token, timeout=3, RevokeToken=serve_revocation)


def test_write_leaves_a_node_without_a_sequencer():
    async def serve_node(call):
        await serve_pipeline(call, lacks_sequencer=call.index < 2)

    assert run_with_proxy(lambda client: client.put("key", ""), Pipeline=serve_node).txid == 7


def test_upload_may_outlast_any_fixed_limit_on_silence(monkeypatch):
    """The node answers nothing until the request has arrived, which takes about 400 ticks."""
    monkeypatch.setattr("logkv._connection._TICK_INTERVAL_S", 0.001)

    async def serve_node(call):
        while not (requests := v1.RequestBatch.FromString(await call.messages.get()).requests):
            call.send_message(v1.ResponseBatch(time_us=1))
        for _ in range(400):
            await asyncio.sleep(0.001)
        call.send_message(
            v1.ResponseBatch(responses=[{"id": requests[0].id, "write": {"txid": 7}}])
        )

    assert run_with_proxy(lambda client: client.put("key", ""), Pipeline=serve_node).txid == 7


def test_unread_replay_does_not_block_the_pipeline(monkeypatch):
    """Like HAProxy, the proxy forwards nothing from the node until the full stream is reset."""
    monkeypatch.setattr("logkv._exchanges._FAILOVER_TICK_COUNT", 10_000)
    is_blocked, is_unblocked, pipelines = asyncio.Event(), asyncio.Event(), []

    async def serve_replay(call):
        call.send_message(START)
        if call.index > 0:
            return call.send_message(CHANGE)
        pipelines.pop().cancel()
        # The client reads one heartbeat ahead.
        call.send_message(START)
        stream = call.connection.streams[call.stream_id]
        while size_bytes := min(stream.outbound_flow_control_window, 16_000):
            call.send_bytes(bytes(size_bytes))
            await asyncio.sleep(0)
        is_blocked.set()
        await call.is_reset.wait()
        is_unblocked.set()

    async def serve_node(call):
        pipelines.append(asyncio.create_task(serve_pipeline(call)))
        await is_unblocked.wait()
        await serve_pipeline(call)

    async def write_beside_replay(client):
        replay = await client.history()
        await is_blocked.wait()
        return (await client.put("key", "")).txid, (await anext(replay)).txid

    assert run_with_proxy(write_beside_replay, Pipeline=serve_node, History=serve_replay) == (7, 2)


def test_creation_of_a_token_without_a_response_has_an_unknown_outcome():
    async def serve_creation(call):
        call.send_bytes(b"", end_stream=True)

    async def create_token(client):
        with pytest.raises(logkv.OutcomeUnknownError):
            await client.create_token("read")

    run_with_proxy(create_token, timeout=2, CreateToken=serve_creation)


def test_all_attempts_of_a_slow_creation_of_a_token_have_one_request_id(monkeypatch):
    monkeypatch.setattr("logkv._connection._REPEAT_INTERVAL_S", 0.05)
    request_ids = set()

    async def serve_creation(call):
        request_ids.add(admin.CreateTokenRequest.FromString(await call.messages.get()).request_id)
        if call.index == 1:
            call.send_message(admin.CreateTokenResponse(token="token"))
        await call.is_reset.wait()

    token = run_with_proxy(lambda client: client.create_token("read"), CreateToken=serve_creation)
    assert (token, list(map(len, request_ids))) == ("token", [16])


def test_many_slow_calls_are_not_repeated_at_once(monkeypatch):
    monkeypatch.setattr("logkv._connection._REPEAT_INTERVAL_S", 0.05)
    monkeypatch.setattr("logkv._connection._REPEATS_PER_INTERVAL", 0.01, raising=False)
    call_indexes = []

    async def serve_watch(call):
        call_indexes.append(call.index)
        await asyncio.sleep(0.5)
        call.send_message(START)

    async def open_watches(client):
        await asyncio.gather(*(client.watch() for _ in range(20)))

    run_with_proxy(open_watches, Watch=serve_watch)
    assert len(call_indexes) == 20


def test_add_that_the_proxy_has_repeated_is_not_sent_with_a_new_id():
    """The node has applied the proxy's first attempt, and no longer has its result."""
    errors = iter([{"error": {"code": v1.ERROR_CODE_REQUEST_ID_EXPIRED, "txid": 5}}])

    def create_outcome(batch):
        return next(errors, {"write": {"txid": 7}}) if batch.requests else {}

    async def add_once(client):
        with pytest.raises(logkv.RequestIdExpiredError):
            await client.transact(adds={"count": 1})

    run_with_proxy(add_once, Pipeline=lambda call: serve_pipeline(call, False, create_outcome))
