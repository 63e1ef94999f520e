"""How the Python client connects to a host name."""

import contextlib
import itertools
import socket
from urllib.parse import urlsplit

import pytest


def test_second_address_is_used_if_the_first_is_silent(cluster, tenant, monkeypatch):
    with contextlib.ExitStack() as stack:
        # A listener with a full backlog drops the packets of further connections.
        silent_address = stack.enter_context(
            socket.create_server(("127.0.0.1", 0), backlog=0)
        ).getsockname()
        stack.enter_context(socket.create_connection(silent_address))
        addresses = [silent_address, ("127.0.0.1", urlsplit(cluster.urls[0]).port)]
        results = [(socket.AF_INET, socket.SOCK_STREAM, 6, "", address) for address in addresses]
        monkeypatch.setattr(socket, "getaddrinfo", lambda *arguments, **options: results)
        with cluster.create_client(tenant, endpoint="http://localhost:1", is_direct=True) as client:
            assert client.get("key") is None


@pytest.mark.parametrize("resolver_rotates", [False, True])
def test_second_address_is_used_if_the_first_accepts_and_never_responds(
    cluster, tenant, monkeypatch, resolver_rotates
):
    # The kernel accepts connections for a listener whose process is paused.
    with socket.create_server(("127.0.0.1", 0)) as listener:
        addresses = [listener.getsockname(), ("127.0.0.1", urlsplit(cluster.urls[0]).port)]
        results = [(socket.AF_INET, socket.SOCK_STREAM, 6, "", address) for address in addresses]
        answers = itertools.cycle([results, results[::-1]] if resolver_rotates else [results])
        monkeypatch.setattr(socket, "getaddrinfo", lambda *arguments, **options: next(answers))
        with cluster.create_client(tenant, endpoint="http://localhost:1", is_direct=True) as client:
            assert client.get("key") is None
