"""The Python client on a link that its own calls fill."""

import asyncio
import contextlib
from types import SimpleNamespace

from logkv.v1 import logkv_pb2 as v1
from scripted_proxy import frame_message, run_with_proxy, serve_pipeline

TIMEOUT_S = 600


def test_wait_behind_the_same_call_does_not_count_toward_the_timeout(monkeypatch):
    """On the client's clock, each response takes a third of the timeout."""
    clock = SimpleNamespace(time_s=0)
    fake_time = SimpleNamespace(monotonic=lambda: clock.time_s, monotonic_ns=lambda: 0)
    for module in ("_connection", "_exchanges", "_requests", "_routing"):
        monkeypatch.setattr(f"logkv.{module}.time", fake_time)
    monkeypatch.setattr("logkv._connection._TICK_INTERVAL_S", 0.01)
    monkeypatch.setattr("logkv._exchanges._FAILOVER_TICK_COUNT", 100_000)

    async def serve_node(call):
        requests = []
        while True:
            requests += v1.RequestBatch.FromString(await call.messages.get()).requests
            if not requests:
                call.send_message(v1.ResponseBatch(time_us=1))
                continue
            # A probe follows two ticks without a response, at which the deadlines were checked.
            clock.time_s += TIMEOUT_S / 3
            request = requests.pop(0)
            outcome = {"write": {"txid": 7}}
            if request.HasField("batch_get"):
                outcome = {"batch_get": {"items": [{"key": request.batch_get.keys[0]}]}}
            call.send_message(v1.ResponseBatch(responses=[{"id": request.id, **outcome}]))

    async def count_results(client):
        commits = await client.put_many(dict.fromkeys(map(str, range(10)), ""))
        return len(commits), len(await client.get_many(list(map(str, range(10_000)))))

    assert run_with_proxy(count_results, timeout=TIMEOUT_S, Pipeline=serve_node) == (10, 10)


def test_replay_from_another_node_does_not_hide_a_silent_pipeline(monkeypatch):
    monkeypatch.setattr("logkv._connection._TICK_INTERVAL_S", 0.05)
    has_started = asyncio.Event()

    async def serve_node(call):
        task = asyncio.create_task(serve_pipeline(call))
        if call.index == 0:
            await has_started.wait()
            task.cancel()
        await asyncio.wait([task])

    async def serve_replay(call):
        """Keeps a message incomplete at almost every instant."""
        # The client ignores field 127, which has 2,048 bytes.
        batch = v1.ChangeBatch.FromString(b"\xfa\x07\x80\x10" + bytes(2048))
        batch.resume_txid, batch.through_txid = 1, 2
        message = frame_message(batch)
        call.send_bytes(message)
        has_started.set()
        call.send_bytes(message[:1])
        while True:
            for part in [*(bytes([byte]) for byte in message[1:-1]), message[-1:] + message[:1]]:
                call.send_bytes(part)
                await asyncio.sleep(0)

    async def write_beside_replay(client):
        reader = asyncio.ensure_future(anext(await client.history()))
        try:
            return (await client.put("key", "")).txid
        finally:
            reader.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await reader

    assert run_with_proxy(write_beside_replay, Pipeline=serve_node, History=serve_replay) == 7
