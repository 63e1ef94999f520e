"""The Python client's retry budget and its choice of a node for a retry."""

import logkv
from cluster import TIMEOUT_S, wait_until
from logkv._retry_budget import RetryBudget
from logkv._routing import RoutingTable
from logkv.v1 import logkv_pb2 as v1
from scripted_proxy import run_server


def count_retries(budget, start_s, second_count, failure_count):
    """Returns the retries in the last of `second_count` seconds with 1,000 requests each."""
    for now in range(start_s, start_s + second_count):
        budget.record_requests(1000, now)
        retry_count = sum(budget.try_take_retries("call", 1, False) for _ in range(failure_count))
    return retry_count


def test_long_fault_is_retried_for_a_fifth_of_the_requests_once_many_calls_wait():
    budget = RetryBudget()
    assert count_retries(budget, 0, 600, 1000) == 1000
    budget.unbudgeted_calls = set(range(1024))
    assert [budget.try_take_retries(call, 1, is_late=True) for call in (0, 1024)] == [True, False]
    assert count_retries(budget, 600, 5, 1000) == 1000
    assert count_retries(budget, 605, 5, 1000) == 200


def test_retry_goes_to_a_departed_seed_only_if_no_other_node_is_available():
    seed, replica = "http://127.0.0.1:1", "http://127.0.0.1:2"
    topology = v1.Topology(node_urls=[replica], routes=[v1.Route(node_indexes=[0])])
    table = RoutingTable([seed], topology, earlier_urls={seed, replica})
    assert table.select_url("acme", set(), failed_urls=[replica]) == replica
    assert table.select_url("acme", {replica}) == seed


def test_idle_watch_does_not_keep_the_limit_on_silence_of_an_outage():
    """A listed node sends no heartbeats. Each of its first 3 pipelines ends in silence."""
    watch_calls, probe_counts = [], [0] * 3

    async def serve_node(call):
        while True:
            await call.messages.get()
            if call.index >= 3 or len(watch_calls) <= call.index:
                call.send_message(v1.ResponseBatch(time_us=1))
            else:
                probe_counts[call.index] += 1

    async def serve_topology(call):
        call.send_message(v1.Topology(node_urls=[url]))

    async def serve_watch(call):
        watch_calls.append(call)
        call.send_message(v1.ChangeBatch(resume_txid=1))
        if call.index == 3:
            call.send_message(v1.ChangeBatch(resume_txid=2))

    with (
        run_server(Pipeline=serve_node, GetTopology=serve_topology, Watch=serve_watch) as url,
        logkv.Client(url, "token", tenant="acme", timeout=TIMEOUT_S) as client,
    ):
        watch = client.watch()
        wait_until(lambda: not watch.read_batch(timeout=1) and watch.txid == 2, "it has resumed")
    # There is about one probe in each tick of 0.1 s.
    assert max(probe_counts) <= 25
