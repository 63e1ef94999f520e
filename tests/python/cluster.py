"""Runs `logkv up` for tests."""

import contextlib
import json
import os
import re
import signal
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

import logkv

REPOSITORY = Path(__file__).resolve().parents[2]
TARGET_DIRECTORY = Path(os.environ.get("CARGO_TARGET_DIR", REPOSITORY / "target"))
BINARY = Path(os.environ.get("LOGKV_TEST_BINARY", TARGET_DIRECTORY / "debug/logkv"))
TIMEOUT_S = 60
SETTINGS_CHANGE = re.compile(
    r"PUT (tenants/[^/]+/)?(limits|retention)|DELETE tenants/[^/?]+|POST nodes/(un)?drain"
    r"|(PUT|DELETE) fast-log"
)


def wait_until(get_result, description, timeout_s=TIMEOUT_S):
    """Returns the first true result of `get_result`."""
    deadline = time.monotonic() + timeout_s
    while not (result := get_result()):
        assert time.monotonic() < deadline, f"timed out waiting until {description}"
        time.sleep(0.05)
    return result


def read_items(stream, item_count):
    """Returns at least `item_count` items of a blocking stream."""
    items = []

    def has_enough_items():
        items.extend(stream.read_batch(timeout=1))
        return len(items) >= item_count

    wait_until(has_enough_items, f"the stream has returned {item_count} items")
    return items


def get_router(client):
    """Returns the router of a blocking client that has made a call."""
    [router] = client._client._routers._routers_by_loop.values()
    return router


def send_request(method, url, token, body=None):
    """Adds the current `settings_version` to a change of a setting."""
    origin, _, path = url.partition("/v1/")
    if SETTINGS_CHANGE.fullmatch(f"{method} {path}"):
        status = json.loads(send_exact_request("GET", f"{origin}/v1/status", token))
        url += f"?settings_version={status['settings_version']}"
    return send_exact_request(method, url, token, body)


def send_exact_request(method, url, token, body=None):
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(url, data, {"Authorization": f"Bearer {token}"}, method=method)
    with urllib.request.urlopen(request, timeout=TIMEOUT_S) as response:
        return response.read().decode()


@contextlib.contextmanager
def run_process(arguments, **options):
    with subprocess.Popen(arguments, **options) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextlib.contextmanager
def start_cluster(directory, *arguments):
    command = [BINARY, "up", "--data-dir", directory, "--port", "0", "--threads", "2"]
    command += ["--bucket-profile", "instant", *arguments]
    with run_process(command, stdout=subprocess.DEVNULL) as process:
        path = directory / "cluster.json"
        wait_until(lambda: path.exists() or process.poll() is not None, f"{path} exists")
        yield Cluster(path)


class Cluster:
    def __init__(self, path):
        self.path = path
        description = self.read_description()
        self.admin_token = description["admin_token"]
        self.urls = [node["url"] for node in description["compute_nodes"]]
        self.bucket_url = description["bucket"]["url"]

    def read_description(self):
        return json.loads(self.path.read_text())

    def get_node_pid(self, index):
        return self.read_description()["compute_nodes"][index]["pid"]

    def create_client(self, tenant, client_class=logkv.Client, **options):
        options = {"endpoint": self.urls, "token": self.admin_token, **options}
        return client_class(tenant=tenant, **options)

    def get_environment(self, tenant):
        return {
            **os.environ,
            "LOGKV_ENDPOINT": ",".join(self.urls),
            "LOGKV_TOKEN": self.admin_token,
            "LOGKV_TENANT": tenant,
        }

    def run_command(self, tenant, *arguments):
        environment = self.get_environment(tenant)
        return subprocess.check_output([BINARY, *arguments], env=environment, timeout=TIMEOUT_S)

    def run_program(self, tenant, source, **variables):
        """Returns the lines that the Python program `source` prints. It must end without errors."""
        environment = self.get_environment(tenant) | variables
        options = {"env": environment, "text": True, "timeout": TIMEOUT_S}
        result = subprocess.run([sys.executable, "-c", source], capture_output=True, **options)
        assert (result.returncode, result.stderr) == (0, ""), result.stderr
        return result.stdout.splitlines()

    def send_request(self, method, path, body=None, url=None):
        return send_request(method, (url or self.urls[0]) + path, self.admin_token, body)

    def create_token(self, tenant, scope, prefix=None):
        body = {"tenant": tenant, "scope": scope} | ({"prefix": prefix} if prefix else {})
        return json.loads(self.send_request("POST", "/v1/tokens", body))["token"]

    def wait_for_floor(self, tenant, txid):
        """Waits until the tenant's floor has reached `txid` on every node."""

        def has_every_floor():
            path = f"/v1/tenants/{tenant}/retention"
            bodies = (json.loads(self.send_request("GET", path, url=url)) for url in self.urls)
            return all(body["retention_floor_txid"] >= txid for body in bodies)

        wait_until(has_every_floor, f"the floor reaches txid {txid}")

    def kill_node(self, index):
        os.kill(self.get_node_pid(index), signal.SIGKILL)

    @contextlib.contextmanager
    def pause_node(self, index):
        pid = self.get_node_pid(index)
        os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(pid, signal.SIGCONT)

    @contextlib.contextmanager
    def delay_commits(self, delay_ms):
        fault = {"method": "PUT", "prefix": "log/", "action": "delay", "delay_ms": delay_ms}
        self.send_request("PUT", "/_control/faults", [fault], self.bucket_url)
        try:
            yield
        finally:
            self.send_request("PUT", "/_control/faults", [], self.bucket_url)
