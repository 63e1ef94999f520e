"""Reads of any number of keys at one snapshot, as batch gets within the server's limits."""

from logkv._errors import TooLargeError
from logkv._requests import execute_requests, require_response
from logkv._routing import Router
from logkv._types import Entry
from logkv.v1 import logkv_pb2 as v1

_MAX_BATCH_KEYS = 1000


async def read_entries(
    router: Router, tenant: str, keys: list[str], as_of: v1.Point | None
) -> list[Entry]:
    """Returns those of `keys` that have a value at `as_of`, in their order."""
    entries: list[Entry] = []

    async def read_batches(batches: list[list[str]]) -> None:
        nonlocal as_of
        messages = [v1.BatchGetRequest(tenant=tenant, keys=batch, as_of=as_of) for batch in batches]
        requests = (v1.Request(batch_get=message) for message in messages)
        outcomes = await execute_requests(router, tenant, requests, (TooLargeError,))
        for batch, outcome in zip(batches, outcomes, strict=True):
            if isinstance(outcome, TooLargeError) and len(batch) > 1:
                await read_batches([batch[: len(batch) // 2]])
                await read_batches([batch[len(batch) // 2 :]])
                continue
            response = require_response(outcome).batch_get
            as_of = v1.Point(txid=response.read_txid)
            entries.extend(Entry(item.key, item.value, item.txid) for item in response.items)

    starts = range(0, len(keys), _MAX_BATCH_KEYS)
    batches = [keys[start : start + _MAX_BATCH_KEYS] for start in starts]
    # The first response fixes the snapshot of the others.
    for group in filter(None, [batches[:1], batches[1:]]):
        await read_batches(group)
    return entries
