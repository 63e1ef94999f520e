"""Gets that share a message stay independent."""

import asyncio

import pytest

import logkv
from logkv.v1 import logkv_pb2 as v1
from scripted_proxy import run_with_proxy


def test_invalid_and_cancelled_gets_do_not_affect_the_others(cluster, tenant):
    async def read_keys():
        async with cluster.create_client(tenant, logkv.AsyncClient) as client:
            other = client.with_tenant(f"{tenant}-other")
            await client.put_many({str(index): str(index) for index in range(600)})
            await other.put("0", "other")
            keys = ["\ud800", "k" * 1500, "k" * 3000, "0", *map(str, range(600))]
            tasks = [asyncio.create_task(client.get(key)) for key in keys]
            tasks.append(asyncio.create_task(other.get("0")))
            await asyncio.sleep(0)
            tasks[3].cancel()
            return await asyncio.gather(*tasks, return_exceptions=True)

    unencodable, long, longer, cancelled, *entries = asyncio.run(read_keys())
    assert isinstance(unencodable, ValueError)
    assert isinstance(long, logkv.LogkvError)
    assert type(longer) is type(long)
    assert isinstance(cancelled, asyncio.CancelledError)
    assert [entry.value.decode() for entry in entries] == [*map(str, range(600)), "other"]


def test_get_does_not_wait_for_an_unanswered_one_of_its_message():
    async def serve_node(call):
        while True:
            requests = v1.RequestBatch.FromString(await call.messages.get()).requests
            responses = [{"id": each.id, "get": {}} for each in requests if each.get.key == "fast"]
            call.send_message(v1.ResponseBatch(time_us=1, responses=responses))

    async def read_keys(client):
        await client.get("fast")
        slow, fast = (asyncio.create_task(client.get(key)) for key in ("slow", "fast"))
        assert await fast is None
        assert not slow.done()
        with pytest.raises(logkv.UnavailableError, match="did not answer"):
            await slow

    run_with_proxy(read_keys, timeout=3, Pipeline=serve_node)
