"""TCP proxies."""

import socket
import threading
import time
from contextlib import suppress

from store import start_thread


def create_socket():
    """Small buffers and segments keep an abandoned transfer from using a slow link."""
    connection = socket.socket()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return connection


class TcpProxy:
    """Forwards connections to `target_port`. Subclasses delay or withhold the bytes."""

    def __init__(self, target_port):
        self.target_port, self.listener = target_port, create_socket()
        self.listener.bind(("127.0.0.1", 0))
        self.listener.listen(1024)
        self.port = self.listener.getsockname()[1]
        self.url = f"http://127.0.0.1:{self.port}"
        start_thread(self.accept_connections)

    def read_chunks(self, source, is_request):
        return iter(lambda: source.recv(32768), b"")

    def forward_bytes(self, data, destination, is_request):
        destination.sendall(data)

    def accept_connections(self):
        while True:
            client, server = self.listener.accept()[0], create_socket()
            if server.connect_ex(("127.0.0.1", self.target_port)) != 0:
                client.close()
                continue
            start_thread(self.copy_bytes, client, server, True)
            start_thread(self.copy_bytes, server, client, False)

    def copy_bytes(self, source, destination, is_request):
        with suppress(OSError):
            for data in self.read_chunks(source, is_request):
                self.forward_bytes(data, destination, is_request)
        for connection in (source, destination):
            with suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


class SlowLink(TcpProxy):
    """All connections share `bytes_per_s` in each direction."""

    def __init__(self, target_port, bytes_per_s):
        self.bytes_per_s, self.lock = bytes_per_s, threading.Lock()
        self.end_times = {True: 0, False: 0}
        super().__init__(target_port)

    def forward_bytes(self, data, destination, is_request):
        with self.lock:
            start_time = max(self.end_times[is_request], time.monotonic() - 0.02)
            self.end_times[is_request] = end_time = start_time + len(data) / self.bytes_per_s
        time.sleep(max(0, end_time - time.monotonic()))
        destination.sendall(data)


class HoldingLink(TcpProxy):
    """Holds each request that contains `marker` in `requests`, until `is_released` is set."""

    def __init__(self, target_port, marker=None):
        self.marker, self.requests, self.is_released = marker, [], threading.Event()
        super().__init__(target_port)

    def forward_bytes(self, data, destination, is_request):
        if is_request and self.marker and self.marker in data:
            self.requests.append(data)
            self.is_released.wait()
        destination.sendall(data)
