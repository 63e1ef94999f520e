"""One call of the Python client, or a slow caller, does not make another call fail or wait."""

import asyncio
import time

import pytest

import logkv
from cluster import read_items
from logkv._connection import Exchange


def test_transaction_with_too_many_operations_fails_alone(client):
    watch = client.watch()
    with pytest.raises(logkv.TooLargeError, match="210000"):
        client.transact(deletes=[str(index) for index in range(210_000)])
    commit = client.transact(deletes=map(str, range(999)), puts={"key": ""})
    assert read_items(watch, 1)[0].txid == commit.txid


def test_get_many_sends_later_groups_after_a_batch_that_is_too_large(client, monkeypatch):
    monkeypatch.setattr("logkv._requests._GROUP_REQUEST_COUNT", 1)
    monkeypatch.setattr("logkv._requests._CONCURRENT_GROUP_COUNT", 1)
    keys = [str(index) for index in range(3000)]
    values = dict.fromkeys(keys[1000:1005], bytes(900_000)) | {keys[-1]: b"last"}
    client.put_many(values)
    assert {key: entry.value for key, entry in client.get_many(keys).items()} == values


def test_retries_after_throttling_keep_the_limit_on_silence(cluster, client, monkeypatch):
    limits, initialize_exchange = [], Exchange.__init__

    def record_limit(exchange, *arguments):
        initialize_exchange(exchange, *arguments)
        if exchange.ids:
            limits.append(exchange.silent_tick_limit)

    # A slow machine must not cause the silence that does raise the limit.
    monkeypatch.setattr("logkv._exchanges._FAILOVER_TICK_COUNT", 1000)
    monkeypatch.setattr(Exchange, "__init__", record_limit)
    cluster.send_request("PUT", f"/v1/tenants/{client.tenant}/limits", {"writes_per_s": 20})
    keys = (str(index) for index in range(10_000))
    call_count = 0
    while len(limits) == call_count:
        client.put_many({next(keys): "" for _ in range(60)})
        call_count += 1
    assert set(limits) == {1000}


def test_scan_continues_after_the_caller_blocks_the_loop_for_the_timeout(cluster, client):
    timeout_s, keys = 5, [f"{index:02}" for index in range(40)]
    # A page of this size takes several iterations of the event loop to arrive.
    client.transact(dict.fromkeys(keys, bytes(90_000)))

    async def scan_keys():
        scanned_keys = []
        async with cluster.create_client(
            client.tenant, logkv.AsyncClient, timeout=timeout_s
        ) as async_client:
            async for entry in await async_client.scan(page_size=10):
                scanned_keys.append(entry.key)
                if entry.key == keys[10]:
                    time.sleep(timeout_s + 0.5)  # noqa: ASYNC251
        return scanned_keys

    assert asyncio.run(scan_keys()) == keys


def test_put_many_leaves_no_task_after_one_group_has_raised(cluster, tenant, monkeypatch):
    async def fail_group(*_):
        await asyncio.sleep(0)
        raise MemoryError

    async def put_values():
        async with cluster.create_client(tenant, logkv.AsyncClient) as client:
            with pytest.raises(MemoryError):
                await client.put_many({str(index): bytes(1 << 20) for index in range(8)})
            names = [task.get_coro().__name__ for task in asyncio.all_tasks()]
            assert "execute_groups" not in names

    monkeypatch.setattr("logkv._requests._execute_group", fail_group)
    asyncio.run(put_values())
