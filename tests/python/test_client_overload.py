"""What the Python client sends to a node that refuses its requests."""

import asyncio
import functools

from logkv.v1 import logkv_pb2 as v1
from scripted_proxy import run_with_proxy, serve_pipeline

THROTTLED = {"error": {"code": v1.ERROR_CODE_THROTTLED}}
SUCCESS = {"write": {"txid": 7}}


def count_requests(use_client, is_refused, refusal=THROTTLED):
    """Returns the requests that arrive, and the result. `is_refused` takes the batches so far."""
    request_counts = []

    def create_outcome(batch):
        request_counts.extend([len(batch.requests)] if batch.requests else [])
        return refusal if is_refused(request_counts) else SUCCESS

    serve_node = functools.partial(serve_pipeline, create_outcome=create_outcome)
    result = run_with_proxy(use_client, Pipeline=serve_node)
    return sum(request_counts), result


def test_refused_batch_is_not_sent_again_whole():
    values = dict.fromkeys(map(str, range(500)), "")
    request_count, commits = count_requests(
        lambda client: client.put_many(values), lambda batches: len(batches) <= 6
    )
    assert commits.keys() == values.keys()
    assert request_count == 500 + 5 * 16 + 500


def test_retry_budget_is_not_spent_on_an_overloaded_node(monkeypatch):
    monkeypatch.setattr("logkv._retry_budget._MAX_UNBUDGETED_CALLS", 0)

    async def put_keys(client):
        puts = (client.put(str(index), "") for index in range(100))
        return await asyncio.gather(*puts, return_exceptions=True)

    request_count, errors = count_requests(put_keys, lambda _: True)
    assert (request_count, {error.code for error in errors}) == (100, {"throttled"})


def test_refusal_by_an_overloaded_disk_is_retried_only_in_a_batch():
    refusal = {"error": {"code": v1.ERROR_CODE_THROTTLED, "uncached": True, "overloaded": True}}
    request_count, [error] = count_requests(
        lambda client: asyncio.gather(client.get("a"), return_exceptions=True),
        lambda batches: len(batches) <= 1,
        refusal,
    )
    assert (request_count, error.overloaded) == (1, True)
    request_count, _ = count_requests(
        lambda client: client.put_many({"a": "", "b": ""}),
        lambda batches: len(batches) <= 1,
        refusal,
    )
    assert request_count == 4
