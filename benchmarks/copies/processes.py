"""The buckets, clusters and links of a measurement, all on loopback."""

import contextlib
import json
import secrets
import socket
import subprocess
import threading
import time
import urllib.request
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
_START_TIMEOUT_S = 120


def send_request(url: str, token: str = "", body: bytes | None = None) -> str:
    """Return the response to a GET, or to a PUT of `body`."""
    method, headers = "GET" if body is None else "PUT", {"Authorization": f"Bearer {token}"}
    request = urllib.request.Request(url, body, headers, method=method)
    with _OPENER.open(request, timeout=30) as response:
        return str(response.read().decode())


def wait_until(is_done: Callable[[], bool], description: str) -> None:
    """Poll `is_done`, and raise TimeoutError if it stays false."""
    deadline = time.monotonic() + _START_TIMEOUT_S
    while not is_done():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out waiting until {description}")
        time.sleep(0.05)


def find_free_port() -> int:
    """Return a loopback port that was free."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])


@contextlib.contextmanager
def run_process(command: list[Any], **options: Any) -> Iterator["subprocess.Popen[bytes]"]:
    """Run `command` until the block ends."""
    with subprocess.Popen(command, **options) as process:
        try:
            yield process
        finally:
            process.terminate()


@dataclass
class Bucket:
    """A running stand-in."""

    url: str
    variables: dict[str, str]
    admin_token: str

    def get_statistics(self) -> dict[str, Any]:
        """Return the stand-in's counters."""
        return dict(json.loads(send_request(f"{self.url}/_control/stats", self.admin_token)))

    def get_destination_variables(self) -> dict[str, str]:
        """Return the variables that make this the destination of `logkv backup`."""
        return {f"LOGKV_DESTINATION_{name}": value for name, value in self.variables.items()}


@contextlib.contextmanager
def run_bucket(logkv: Path, directory: Path) -> Iterator[Bucket]:
    """Run a stand-in with the profile `reference`."""
    address, secret = f"127.0.0.1:{find_free_port()}", secrets.token_hex(16)
    variables = {
        "AWS_ENDPOINT_URL": f"http://{address}",
        "AWS_ALLOW_HTTP": "true",
        "AWS_ACCESS_KEY_ID": "destination",
        "AWS_SECRET_ACCESS_KEY": secret,
    }
    command = [logkv, "bucket", "--data-dir", directory, "--listen", address, "--log-level=warn"]
    environment = variables | {"LOGKV_ADMIN_TOKEN": secret}
    with run_process(command, env=environment, stdout=subprocess.PIPE) as process:
        assert process.stdout
        assert process.stdout.readline(), "the bucket did not start"
        yield Bucket(f"http://{address}", variables, secret)


def read_cluster(directory: Path) -> tuple[Bucket, str]:
    """Wait for `logkv up` in `directory`, and return its bucket and the URL of a node."""
    path = directory / "cluster.json"
    wait_until(path.exists, f"{path} exists")
    cluster = json.loads(path.read_text())
    bucket = cluster["bucket"]
    node_url = cluster["compute_nodes"][0]["url"]
    return Bucket(bucket["url"], bucket["environment"], cluster["admin_token"]), node_url


class Link:
    """A proxy that delays each small request to a bucket, and can limit the responses' rate."""

    def __init__(self, bucket: Bucket, round_trip_s: float, bytes_per_s: float | None) -> None:
        self._bucket_port = int(bucket.url.rsplit(":", 1)[1])
        self._round_trip_s, self._bytes_per_s = round_trip_s, bytes_per_s
        self._lock, self._idle_time = threading.Lock(), 0.0
        self.request_count = 0
        listener = socket.create_server(("127.0.0.1", 0), backlog=4096)
        url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        self.variables = bucket.variables | {"AWS_ENDPOINT_URL": url}
        threading.Thread(target=self._accept_connections, args=[listener], daemon=True).start()

    def _accept_connections(self, listener: socket.socket) -> None:
        while True:
            pair = [
                listener.accept()[0],
                socket.create_connection(("127.0.0.1", self._bucket_port)),
            ]
            for connection in pair:
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for forward in (self._forward_requests, self._forward_responses):
                threading.Thread(target=forward, args=pair, daemon=True).start()

    def _forward_requests(self, client: socket.socket, server: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := client.recv(1 << 16):
                with self._lock:
                    self.request_count += data.count(b" HTTP/1.1\r\n")
                time.sleep(self._round_trip_s)
                server.sendall(data)
            server.shutdown(socket.SHUT_RDWR)

    def _forward_responses(self, client: socket.socket, server: socket.socket) -> None:
        buffer = memoryview(bytearray(1 << 19))
        with contextlib.suppress(OSError):
            while size_bytes := server.recv_into(buffer):
                if self._bytes_per_s:
                    with self._lock:
                        start = max(self._idle_time, time.monotonic() - 0.01)
                        end = self._idle_time = start + size_bytes / self._bytes_per_s
                    time.sleep(max(0, end - time.monotonic()))
                client.sendall(buffer[:size_bytes])
            client.shutdown(socket.SHUT_RDWR)
