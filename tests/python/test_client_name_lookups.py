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


def test_addresses_outlast_name_server_failures_but_not_the_removal_of_the_name(monkeypatch):
    addresses = [(socket.AF_INET, socket.SOCK_STREAM, 6, "", ("127.0.0.1", 1))]
    error_codes = [None, socket.EAI_AGAIN, socket.EAI_FAIL, socket.EAI_NONAME]
    lookup_count = 0

    def resolve_name(*arguments, **options):
        nonlocal lookup_count
        lookup_count += 1
        if error_code := error_codes[:lookup_count][-1]:
            raise socket.gaierror(error_code, "injected failure")
        return addresses

    async def resolve_until_failure():
        cache = AddressCache()
        while lookup_count < 10:
            assert await cache.resolve_host("node.test", 1) == addresses

    monkeypatch.setattr(socket, "getaddrinfo", resolve_name)
    with pytest.raises(socket.gaierror) as failure:
        asyncio.run(resolve_until_failure())
    assert failure.value.errno == socket.EAI_NONAME
