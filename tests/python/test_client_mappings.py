"""Both clients read each value of a mapping by its key."""

import asyncio
from datetime import timedelta

import logkv


class ScaledDict(dict):
    """`items()` and `get()` return the stored values, and `mapping[key]` multiplies them."""

    def __init__(self, factor, **values):
        super().__init__(values)
        self.factor = factor

    def __getitem__(self, key):
        return super().__getitem__(key) * self.factor


def test_async_transaction_reads_each_mapping_by_key(client):
    txid = client.put("guard", "").txid
    async_client: logkv.AsyncClient = client._client
    transaction = async_client.transact(
        ScaledDict(2, text="a"),
        adds=ScaledDict(3, count=1),
        conditions=ScaledDict(txid, guard=1),
        ttl=ScaledDict(-1, text=timedelta(hours=-1)),
    )
    asyncio.run(transaction)
    assert (client.get("text").value, client.get("count").value) == (b"aa", b"3")
