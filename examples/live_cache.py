"""Keeps the keys under a prefix in memory, and prints the cache's size after each transaction.

Usage: python examples/live_cache.py PREFIX, with LOGKV_ENDPOINT, LOGKV_TOKEN and LOGKV_TENANT set.
"""

import asyncio
import contextlib
import sys

import logkv


async def maintain_cache(prefix: str) -> None:
    """Runs until interrupted. The cache always equals the store at one txid."""
    async with logkv.AsyncClient() as client:
        cache, watch = await client.snapshot_then_follow(prefix)
        print_cache(cache, watch.txid)
        async for transaction in watch:
            # No `await` in this loop, so other tasks never see part of a transaction.
            for change in transaction.changes:
                if change.value is None:
                    cache.pop(change.key, None)
                else:
                    cache[change.key] = logkv.Entry(change.key, change.value, transaction.txid)
            print_cache(cache, transaction.txid)


def print_cache(cache: dict[str, logkv.Entry], txid: int) -> None:
    """Prints one line."""
    size_bytes = sum(len(entry.value) for entry in cache.values())
    print(f"txid {txid}: {len(cache)} keys, {size_bytes} bytes", flush=True)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        raise SystemExit(__doc__)
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(maintain_cache(sys.argv[1]))
