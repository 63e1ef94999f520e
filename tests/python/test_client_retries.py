"""The Python client's retry budget and its choice of a node for a retry."""

from logkv._retry_budget import RetryBudget
from logkv._routing import RoutingTable
from logkv.v1 import logkv_pb2 as v1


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
