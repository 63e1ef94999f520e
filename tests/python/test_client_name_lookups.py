"""How the Python client connects while each lookup is slow."""

import asyncio
import queue
import socket

import pytest

from logkv._sockets import AddressCache


def test_lookup_outlives_its_caller_and_answers_while_the_next_is_slow(monkeypatch):
    answers = queue.Queue()
    monkeypatch.setattr(socket, "getaddrinfo", lambda *arguments, **options: answers.get())
    addresses = [(socket.AF_INET, socket.SOCK_STREAM, 6, "", ("127.0.0.1", 1))]

    async def resolve_repeatedly():
        cache = AddressCache()
        for _ in range(2):
            with pytest.raises(asyncio.TimeoutError):
                await asyncio.wait_for(cache.resolve_host("node.test", 1), 0.01)
        answers.put(addresses)
        for _ in range(3):
            assert await asyncio.wait_for(cache.resolve_host("node.test", 1), 30) == addresses

    try:
        asyncio.run(resolve_repeatedly())
    finally:
        answers.put(addresses)
