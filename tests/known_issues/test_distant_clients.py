"""Clients whose link has a long round trip and no rate limit."""

import asyncio
import queue
import time

import logkv
from outcomes import check_promise, mark_known_issue
from proxies import TcpProxy
from store import ADMIN_TOKEN, start_store, start_thread

ONE_WAY_DELAY_S = 0.15


class DelayedLink(TcpProxy):
    def read_chunks(self, source, is_request):
        chunks = queue.SimpleQueue()

        def receive_chunks():
            while data := source.recv(1 << 20):
                chunks.put((time.monotonic() + ONE_WAY_DELAY_S, data))
            chunks.put(None)

        start_thread(receive_chunks)
        for delivery_time, data in iter(chunks.get, None):
            time.sleep(max(0, delivery_time - time.monotonic()))
            yield data


async def send_concurrent_puts(url):
    """Returns the errors of 64 puts of 1 MB."""
    async with logkv.AsyncClient(url, ADMIN_TOKEN, tenant="acme", is_direct=True) as client:
        await client.put("key", "value")
        puts = (client.put(f"key-{index}", bytes(1_000_000)) for index in range(64))
        results = await asyncio.gather(*puts, return_exceptions=True)
        return [result for result in results if isinstance(result, Exception)]


@mark_known_issue("R3K2")
def test_concurrent_large_puts_succeed_at_round_trip_of_300_ms():
    _, node = start_store("--shards=1", profile="instant")
    errors = asyncio.run(send_concurrent_puts(DelayedLink(node.port).url))
    assert all(isinstance(error, logkv.OutcomeUnknownError) for error in errors), errors
    check_promise(not errors, f"{len(errors)} of 64 puts timed out")
