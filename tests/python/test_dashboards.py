"""Aggregates and histories in reverse, in the Python client and the command line."""

import json
from decimal import Decimal

import pytest

import logkv
from cluster import wait_until


def test_pages_of_an_aggregate_add_up_exactly(cluster, client, tenant):
    # A page sums 32 MiB of values.
    totals = ["-0.75", *[str(10**40 + 1)] * 38, "25e-2", "null"]
    values = {f"a/{100 + index}": f'{{"total": {total}}}' for index, total in enumerate(totals)}
    client.put_many({key: value.ljust(1_000_000) for key, value in values.items()})
    txid = client.put("a/100", '{"total": 0.75}'.ljust(1_000_000)).txid
    size_bytes, integer_sum = 41 * 1_000_005, 38 * (10**40 + 1)
    assert client.aggregate("a/", as_of=txid) == logkv.Aggregate(txid, 41, size_bytes, None, 0)
    total = client.aggregate("a/", as_of=txid, sum="/total")
    assert total == logkv.Aggregate(txid, 41, size_bytes, integer_sum + 1, 1)
    assert type(total.sum) is int
    earlier_sum = Decimal(f"{integer_sum - 1}.5")
    assert client.aggregate("a/", as_of=txid - 1, sum="/total").sum == earlier_sum
    arguments = ["aggregate", "a/", "--sum", "/total", "--as-of", str(txid - 1), "--json"]
    output = json.loads(cluster.run_command(tenant, *arguments), parse_float=Decimal)
    assert (output["count"], output["sum"], output["next_cursor"]) == (41, earlier_sum, None)
    with pytest.raises(logkv.InvalidArgumentError, match='sum is "total"'):
        client.aggregate(sum="total")


def test_history_in_reverse_follows_its_pages_up_to_its_limit(cluster, client, tenant):
    txids = [client.put("key", bytes(600_000)).txid for _ in range(7)][::-1]

    def read_txids(**options):
        return [transaction.txid for transaction in client.history(reverse=True, **options)]

    assert read_txids() == txids
    assert read_txids(key="key", limit=3) == txids[:3]
    assert read_txids(prefix="k", after=txids[6], through=txids[1]) == txids[1:6]
    history = client.history(reverse=True, through=txids[0])
    assert {history.txid for _ in history} == {txids[0]}
    for options in {"limit": 1}, {"limit": 0, "reverse": True}:
        with pytest.raises(ValueError, match="limit"):
            client.history(**options)
    output = cluster.run_command(tenant, "history", "--reverse", "--limit", "3", "--json")
    *transactions, end = map(json.loads, output.splitlines())
    assert [transaction["txid"] for transaction in transactions] == txids[:3]
    assert read_txids(through=end["next_through_txid"]) == txids[3:]


def test_each_page_is_a_read_and_a_sum_counts_its_bytes(client):
    client.put("key", "12345")
    assert client.aggregate().count == 1
    assert client.aggregate(sum="").sum == 12345
    assert not list(client.history(key="absent", reverse=True))

    def find_row():
        return next((row for row in client.get_usage("-2h").tenants if row.read_count == 3), None)

    assert wait_until(find_row, "the reads are recorded").read_bytes == 8
