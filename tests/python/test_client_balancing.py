"""How the Python client divides a tenant's reads among its replicas."""

import asyncio
import contextlib
import functools
from collections import Counter

import pytest

import logkv
from cluster import TIMEOUT_S
from logkv._balancing import HotTenants, get_first_key
from logkv._routing import RoutingTable
from logkv.v1 import logkv_pb2 as v1
from scripted_proxy import serve_pipeline, start_server

KEYS = [f"key-{index}" for index in range(3000)]
DISK_REFUSAL = {
    "code": v1.ERROR_CODE_THROTTLED,
    "uncached": True,
    "is_disk_busy": True,
    "overloaded": True,
}


class Replica:
    def __init__(self):
        self.requests, self.error = [], None

    def create_outcome(self, batch):
        self.requests += batch.requests
        return {"error": self.error} if self.error else {"get": {}}


def run_with_replicas(use_client):
    """Passes a client and the two replicas of its tenant, the tenant's own one first."""

    async def run_client():
        replicas = [Replica(), Replica()]
        topology = v1.Topology(routes=[{"node_indexes": [0, 1]}])

        async def send_topology(call):
            call.send_message(topology)

        with contextlib.ExitStack() as stack:
            for replica in replicas:
                serve_node = functools.partial(
                    serve_pipeline, create_outcome=replica.create_outcome
                )
                handlers = {"Pipeline": serve_node, "GetTopology": send_topology}
                server, url = await start_server(handlers)
                stack.callback(server.close)
                topology.node_urls.append(url)
            # The hash of this tenant is in the first half of the shard.
            async with logkv.AsyncClient(url, "token", tenant="fleet", timeout=TIMEOUT_S) as client:
                async with asyncio.timeout(TIMEOUT_S):
                    while not replicas[0].requests:
                        await client.get("")
                for replica in replicas:
                    replica.requests.clear()
                await use_client(client, replicas)

    asyncio.run(run_client())


def test_tenant_is_hot_from_a_high_rate_down_to_half_of_it():
    tenants, now = HotTenants(0), 0
    for read_count, expected in [(500, False), (700, True), (400, True), (200, False)]:
        assert not any(tenants.count_read(key, now) for key in KEYS)
        for _ in range(read_count):
            tenants.count_read("acme", now)
        now += 0.125
        assert tenants.count_read("acme", now) == expected


def test_keys_are_divided_evenly_and_only_those_of_a_failed_replica_move():
    urls = [f"http://node:{port}" for port in (1, 2, 3)]
    table = RoutingTable(urls, v1.Topology(node_urls=urls, routes=[{"node_indexes": [0, 1, 2]}]))
    selected_urls = [table.select_url_by_key("acme", key, set()) for key in KEYS]
    assert all(850 < Counter(selected_urls)[url] < 1150 for url in urls)
    for key, url in zip(KEYS, selected_urls, strict=True):
        expected = urls[:2] if url == urls[2] else [url]
        assert table.select_url_by_key("acme", key, {urls[2]}) in expected


@pytest.mark.parametrize(
    ("operation", "expected"),
    [
        ({"get": {"key": "a"}}, "a"),
        ({"batch_get": {"keys": ["b", "a"]}}, "b"),
        ({"scan": {"prefix": "a"}}, "a"),
        ({"scan": {"prefix": "a", "start_after": "ab"}}, "ab"),
        ({"scan": {"cursor": "a"}}, None),
        ({"diff": {"prefix": "a"}}, None),
        ({"put": {"key": "a"}}, None),
    ],
)
def test_only_gets_and_first_pages_are_divided(operation, expected):
    assert get_first_key(v1.Request(**operation)) == expected


@pytest.mark.parametrize("is_hot", [False, True])
def test_only_the_reads_of_a_hot_tenant_use_both_replicas(monkeypatch, is_hot):
    async def use_client(client, replicas):
        monkeypatch.setattr(HotTenants, "count_read", lambda *_: is_hot)
        for key in KEYS[:40]:
            await client.get(key)
            await client.get_many([key])
            await client.put(key, "")
        own_keys, other_keys = (Counter(map(get_first_key, each.requests)) for each in replicas)
        assert own_keys.pop(None) == 40
        assert own_keys | other_keys == dict.fromkeys(KEYS[:40], 2)
        assert (bool(own_keys), bool(other_keys)) == (True, is_hot)

    run_with_replicas(use_client)


def test_read_that_a_disk_refuses_moves_once_and_not_to_a_busy_disk(monkeypatch):
    monkeypatch.setattr("logkv._routing._BUSY_DISK_DURATION_S", TIMEOUT_S)

    async def use_client(client, replicas):
        replicas[0].error = DISK_REFUSAL
        assert await client.get("a") is None
        replicas[1].error = DISK_REFUSAL
        for key in "bc":
            with pytest.raises(logkv.ThrottledError):
                await client.get(key)
        keys = ["".join(request.get.key for request in each.requests) for each in replicas]
        assert keys == ["abc", "ab"]

    run_with_replicas(use_client)
