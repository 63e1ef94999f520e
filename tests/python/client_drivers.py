"""One interface to the Rust, Python and TypeScript clients, for the tests that all must pass."""

import contextlib
import itertools
import json
import os
import shutil
import subprocess
import threading
from concurrent.futures import Future
from dataclasses import dataclass
from typing import NamedTuple
from uuid import UUID

import pytest

import logkv
from cluster import BINARY, REPOSITORY, TIMEOUT_S, run_process, wait_until

TYPESCRIPT_DIRECTORY = REPOSITORY / "clients/typescript"


@dataclass
class Settings:
    endpoints: list[str]
    token: str
    tenant: str
    timeout_s: int = TIMEOUT_S
    is_direct: bool = False
    zone: str | None = None
    ca_certificate: str | None = None

    def get_environment(self):
        variables = {
            "LOGKV_ENDPOINT": ",".join(self.endpoints),
            "LOGKV_TOKEN": self.token,
            "LOGKV_TENANT": self.tenant,
            "LOGKV_ZONE": self.zone,
            "LOGKV_CA_CERTIFICATE": self.ca_certificate,
        }
        return os.environ | {name: value for name, value in variables.items() if value}


class Item(NamedTuple):
    """An entry, or a transaction with the key of its first change."""

    txid: int
    key: str


class CallError(Exception):
    def __init__(self, code, message, request_id=None, is_position_refused=False, **_details):
        super().__init__(f"{code}: {message}")
        self.code, self.request_id = code, request_id and str(request_id)
        self.is_position_refused = bool(is_position_refused)


def expect_error(code, pattern=""):
    return pytest.raises(CallError, match=f"^{code}: .*{pattern}")


def require_node():
    if not shutil.which("npm"):
        pytest.skip("the tests of the TypeScript client need Node.js with `npm` on PATH")


class PythonDriver(contextlib.ExitStack):
    def __init__(self, settings):
        super().__init__()
        options = dict(vars(settings))
        options |= {"endpoint": options.pop("endpoints"), "timeout": options.pop("timeout_s")}
        self._client = self.enter_context(logkv.Client(**options))

    def put_value(self, key, value, request_id=None):
        with self._convert_errors():
            return self._client.put(key, value, request_id=request_id and UUID(request_id)).txid

    def increment_value(self, key):
        with self._convert_errors():
            return self._client.add(key)

    def get_value(self, key):
        with self._convert_errors():
            return (entry := self._client.get(key)) and entry.value.decode()

    def create_token(self):
        with self._convert_errors():
            return self._client.create_token("read")

    def open_stream(self, kind, after=0):
        """Returns an iterator of `Item`. The stream may start only at its first read."""
        options = {} if kind == "scan" else {"after": after}
        with self._convert_errors():
            stream, batch = getattr(self._client, kind)(**options), []

            def read_batch():
                batch[:] = stream.read_batch(timeout=1)
                return batch or stream.is_finished

            while not stream.is_finished:
                wait_until(read_batch, "the stream has an item")
                for item in batch:
                    yield Item(item.txid, item.key if kind == "scan" else item.changes[0].key)

    @staticmethod
    @contextlib.contextmanager
    def _convert_errors():
        try:
            yield
        except logkv.LogkvError as error:
            raise CallError(error.code, error, **vars(error)) from error


class TypeScriptDriver(contextlib.ExitStack):
    """Needs the build of `scripts/setup-typescript`."""

    def __init__(self, settings):
        super().__init__()
        require_node()
        options = {"timeoutMs": settings.timeout_s * 1000, "isDirect": settings.is_direct}
        command = ["node", TYPESCRIPT_DIRECTORY / "build/tests/driver.js", json.dumps(options)]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        process = subprocess.Popen(command, env=settings.get_environment(), **pipes)
        self._process = self.enter_context(process)
        self._responses, self._ids = {}, itertools.count()
        reader = threading.Thread(target=self._read_responses)
        reader.start()
        self.callback(reader.join)
        self.callback(process.terminate)

    def put_value(self, key, value, request_id=None):
        return self._run_command("putValue", key, value, request_id)

    def increment_value(self, key):
        return self._run_command("incrementValue", key)

    def get_value(self, key):
        return self._run_command("getValue", key)

    def create_token(self):
        return self._run_command("createToken")

    def open_stream(self, kind, after=0):
        stream_index = self._run_command("openStream", kind, after)
        while item := self._run_command("readItem", stream_index):
            yield Item(*item)

    def _read_responses(self):
        for response in map(json.loads, self._process.stdout):
            self._responses.pop(response["id"]).set_result(response)

    def _run_command(self, name, *values):
        command = {"id": next(self._ids), "name": name, "values": values}
        future = self._responses[command["id"]] = Future()
        self._process.stdin.write(f"{json.dumps(command)}\n".encode())
        self._process.stdin.flush()
        response = future.result(2 * TIMEOUT_S)
        if error := response.get("error"):
            raise CallError(*map(error.get, ["code", "message", "requestId", "isPositionRefused"]))
        return response["result"]


class RustDriver(contextlib.ExitStack):
    """Runs the command line, so each call and each stream has a client of its own."""

    def __init__(self, settings):
        super().__init__()
        self._settings = settings

    def put_value(self, key, value, request_id=None):
        options = ["--request-id", request_id] if request_id else []
        [commit] = self._run_command("put", key, value, *options)
        return commit["txid"]

    def increment_value(self, key):
        [commit] = self._run_command("add", key, "1")
        return int(commit["results"][0]["value"])

    def get_value(self, key):
        [page] = self._run_command("batch-get", key)
        return page["items"][0]["value"] if page["items"] else None

    def create_token(self):
        [response] = self._run_command("token", "create", "--scope=read")
        return response["token"]

    def open_stream(self, kind, after=0):
        # `export` is the scan whose output has a line for each entry.
        arguments = ["export"] if kind == "scan" else [kind, f"--after={after}"]
        for row in self._run_command(*arguments):
            if "txid" in row and (key := row.get("changes", [row])[0].get("key")):
                yield Item(row["txid"], key)

    def _run_command(self, *arguments):
        """Yields the JSON lines of the command's output."""
        command = [BINARY, *arguments, "--json", f"--timeout={self._settings.timeout_s}s"]
        command += ["--direct"] * self._settings.is_direct
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        with run_process(command, env=self._settings.get_environment(), **pipes) as process:
            self.callback(process.terminate)
            while line := self._read_line(process):
                yield json.loads(line)
            if process.wait() != 0:
                lines = process.stderr.readlines()
                assert lines, f"{command} ended with status {process.returncode}"
                error = json.loads(lines[-1])["error"]
                # The JSON output has no field for a refused position.
                raise CallError(**error, is_position_refused="a new client" in error["message"])

    @staticmethod
    def _read_line(process):
        timer = threading.Timer(2 * TIMEOUT_S, process.kill)
        timer.start()
        try:
            return process.stdout.readline()
        finally:
            timer.cancel()


DRIVER_CLASSES = [RustDriver, PythonDriver, TypeScriptDriver]
