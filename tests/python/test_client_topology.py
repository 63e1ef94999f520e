"""The Python client against mock nodes, one of which is cut off from the sequencer."""

import contextlib
import math
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest

import logkv
from cluster import TIMEOUT_S, get_router, wait_until
from logkv._background_loop import run_coroutine
from logkv.v1 import logkv_pb2 as v1

TXID = 7


class MockNode:
    """Answers every probe. While it is partitioned, it records requests and answers none."""

    def __init__(self, executor):
        self.topology, self.is_partitioned = v1.Topology(), False
        self.requests, self.topology_fetch_count = [], 0
        self.timeouts_ms = []
        handlers = {
            "Pipeline": grpc.stream_stream_rpc_method_handler(
                self.answer_batches, v1.RequestBatch.FromString, v1.ResponseBatch.SerializeToString
            ),
            "GetTopology": grpc.unary_unary_rpc_method_handler(
                self.get_topology, response_serializer=v1.Topology.SerializeToString
            ),
        }
        service = grpc.method_handlers_generic_handler("logkv.v1.KeyValue", handlers)
        self.server = grpc.server(executor, [service])
        self.url = f"http://127.0.0.1:{self.server.add_insecure_port('127.0.0.1:0')}"
        self.server.start()

    def get_topology(self, request, context):
        self.topology_fetch_count += 1
        return self.topology

    def answer_batches(self, batches, context):
        for batch in batches:
            self.requests.extend(batch.requests)
            self.timeouts_ms.extend(batch.timeout_ms for _ in batch.requests)
            write = v1.WriteResponse(txid=TXID)
            yield v1.ResponseBatch(
                responses=[
                    v1.Response(id=request.id, write=write)
                    for request in batch.requests
                    if not self.is_partitioned
                ],
                topology_version=self.topology.version,
                time_us=time.time_ns() // 1000,
            )


def create_topology(version, nodes):
    """Routes every tenant to the first of `nodes`."""
    urls = [node.url for node in nodes]
    return v1.Topology(version=version, node_urls=urls, routes=[v1.Route(node_indexes=[0])])


@pytest.fixture
def nodes():
    with ThreadPoolExecutor(16) as executor, contextlib.ExitStack() as stack:
        nodes = [MockNode(executor) for _ in range(2)]
        for node in nodes:
            node.topology = create_topology(1, nodes)
            stack.callback(lambda server=node.server: server.stop(None).wait())
        yield nodes


@pytest.mark.parametrize("seed_index", [0, 1])
def test_write_moves_from_a_node_that_has_left_the_topology(nodes, seed_index):
    partitioned, healthy = nodes
    with logkv.Client(nodes[seed_index].url, "token", tenant="tenant") as client:
        client.put("first", "value")
        wait_until(lambda: len(get_router(client)._table.urls) > 1, "the topology is loaded")
        partitioned.is_partitioned, healthy.topology = True, create_topology(2, [healthy])
        assert client.put("second", "value").txid == TXID
        assert healthy.requests[-1].put == partitioned.requests[-1].put
        request_count = len(partitioned.requests)
        client.put("third", "value")
        assert len(partitioned.requests) == request_count


def test_stale_version_does_not_bring_back_an_old_topology(nodes):
    partitioned, healthy = nodes
    with logkv.Client(partitioned.url, "token", tenant="tenant") as client:
        client.put("first", "value")
        router = get_router(client)
        wait_until(lambda: router._table.listed_urls, "the topology is loaded")
        partitioned.is_partitioned, healthy.topology = True, create_topology(2, [healthy])
        client.put("second", "value")
        wait_until(lambda: not router._is_fetching_topology, "another fetch may start")
        run_coroutine(
            lambda: router._connections[partitioned.url].probe_node(math.inf, 0), TIMEOUT_S
        )
        wait_until(lambda: not router._is_fetching_topology, "no fetch is in progress")
        assert (partitioned.topology_fetch_count, router._table.listed_urls) == (1, {healthy.url})


def test_topology_of_a_node_without_a_sequencer_is_ignored(nodes):
    healthy, partitioned = nodes
    with logkv.Client(healthy.url, "token", tenant="tenant") as client:
        client.put("first", "value")
        router = get_router(client)
        wait_until(lambda: router._table.listed_urls, "the topology is loaded")
        partitioned.topology = create_topology(0, [partitioned])
        partitioned.topology.is_stale = True
        run_coroutine(lambda: router._fetch_topology(partitioned.url), TIMEOUT_S)
        assert healthy.url in router._table.listed_urls


def test_each_attempt_carries_the_remaining_timeout(nodes):
    partitioned, healthy = nodes
    with logkv.Client(partitioned.url, "token", tenant="tenant", timeout=60) as client:
        client.put("first", "value")
        wait_until(lambda: get_router(client)._table.listed_urls, "the topology is loaded")
        partitioned.is_partitioned, healthy.topology = True, create_topology(2, [healthy])
        client.put("second", "value")
        assert 0 < healthy.timeouts_ms[-1] < partitioned.timeouts_ms[-1] <= 60_000


def test_idle_client_learns_of_a_new_node(nodes):
    old, new = nodes
    old.topology = create_topology(1, [old])
    with logkv.Client(old.url, "token", tenant="tenant") as client:
        client.put("first", "value")
        router = get_router(client)
        wait_until(lambda: router._table.listed_urls, "the topology is loaded")
        old.topology = new.topology = create_topology(2, nodes)
        wait_until(lambda: new.url in router._table.listed_urls, "the new node is known")
        old.server.stop(None).wait()
        assert client.put("second", "value").txid == TXID


def test_unanswered_read_leaves_a_node_that_has_become_slow(nodes):
    slow, healthy = nodes
    with logkv.Client(slow.url, "token", tenant="tenant") as client:
        client.put("first", "value")
        wait_until(lambda: get_router(client)._table.listed_urls, "the topology is loaded")
        route = v1.Route(node_indexes=[1], slow_node_indexes=[0])
        slow.is_partitioned = True
        healthy.topology = v1.Topology(version=2, node_urls=[slow.url, healthy.url], routes=[route])
        assert client.get("key") is None
        assert healthy.requests[-1].get == slow.requests[-1].get
