"""Writes a fixture for `releases.rs` with the binary of a release. Needs libfaketime.

`killed/` is the bucket after SIGKILL, with an unindexed tail. `backup/` is that release's backup of
it, which lacks the last write.
"""

import argparse
import http.client
import json
import os
import socket
import subprocess
import tempfile
import time
import uuid
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any
from urllib.parse import unquote

ADMIN_TOKEN = "admin-token-of-the-fixture"
RETENTION_S = 400
CLOCK_STEP_S = 200
TTL_S = 120


class Cluster:
    """A bucket, a sequencer and a node on loopback, which share a fake wall clock."""

    def __init__(self, binary: Path, directory: Path, exit_stack: ExitStack) -> None:
        self.binary, self.directory, self.exit_stack = binary, directory, exit_stack
        self.set_clock_offset(0)
        self.node_port, bucket_port = find_free_port(), find_free_port()
        command = ["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"]
        self.variables = {
            "AWS_ACCESS_KEY_ID": "logkv",
            "AWS_SECRET_ACCESS_KEY": ADMIN_TOKEN,
            "AWS_REGION": "us-east-1",
            "AWS_ALLOW_HTTP": "true",
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{bucket_port}",
            "LOGKV_ADMIN_TOKEN": ADMIN_TOKEN,
            "LOGKV_BUCKET_URL": "s3://logkv/killed",
            "LOGKV_MAX_CLOCK_STEP": f"{2 * CLOCK_STEP_S}s",
            "LD_PRELOAD": subprocess.check_output(command, text=True).strip(),
            "FAKETIME_TIMESTAMP_FILE": str(directory / "clock-offset"),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        }
        self.start_role(binary, "bucket", bucket_port, "--data-dir=bucket", "--profile=instant")

    def set_clock_offset(self, offset_s: int) -> None:
        self.clock_offset_s, path = offset_s, self.directory / "clock-offset.new"
        path.write_text(f"+{offset_s}")
        path.rename(path.with_suffix(""))

    def start_role(
        self, binary: Path, role: str, port: int, *options: str
    ) -> subprocess.Popen[bytes]:
        command = [str(binary), role, f"--listen=127.0.0.1:{port}", "--threads=2", *options]
        process = subprocess.Popen(command, env=self.variables, cwd=self.directory)
        self.exit_stack.enter_context(process)
        self.exit_stack.callback(process.kill)
        return process

    def start_sequencer(self, binary: Path) -> subprocess.Popen[bytes]:
        options = ["--shards=2", f"--retention={RETENTION_S}s"]
        return self.start_role(binary, "sequencer", find_free_port(), *options)

    def create_request_id(self) -> str:
        time_ms = int((time.time() + self.clock_offset_s) * 1000)
        random_bits = int.from_bytes(os.urandom(7), "big")
        return str(uuid.UUID(int=time_ms << 80 | 7 << 76 | 2 << 62 | random_bits))

    def send_request(
        self, method: str, path: str, body: object = None, request_id: str = "", status: int = 200
    ) -> Any:
        """Returns the JSON body of the response, which must have `status`."""
        connection = http.client.HTTPConnection("127.0.0.1", self.node_port, timeout=30)
        headers = {"Authorization": f"Bearer {ADMIN_TOKEN}"}
        if body:
            headers["Idempotency-Key"] = request_id or self.create_request_id()
        connection.request(method, f"/v1/{path}", json.dumps(body) if body else None, headers)
        response = connection.getresponse()
        if response.status != status:
            raise ConnectionError(f"{method} {path}: {response.status} {response.read()!r}")
        return json.load(response)

    def write_key(self, key: str, value: str | None, request_id: str = "", **fields: int) -> Any:
        """Returns the commit of a put, or of a delete if `value` is None."""
        change = {"op": "delete"} if value is None else {"op": "put", "value": value}
        body = {"mutations": [{"key": key, **change, **fields}]}
        response = self.send_request("POST", "tenants/acme/transactions", body, request_id)
        return {"key": key, "value": value, "txid": response["txid"]}


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return int(server.getsockname()[1])


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        try:
            if condition():
                return
        except ConnectionError:
            pass
        time.sleep(0.1)
    raise TimeoutError("the condition was false for 60 s")


def write_history(cluster: Cluster, has_backup: bool) -> dict[str, object]:
    """Uses each feature of the store's format, takes the backup, and returns the expectations."""
    send_request, write_key = cluster.send_request, cluster.write_key
    wait_until(lambda: send_request("GET", "tenants/acme/keys"))
    format_version = send_request("GET", "status").get("format_version", 1)
    commits = [write_key("balance", "100"), write_key("lock", "held")]
    if format_version >= 2:
        commits.append(write_key("session", "open", ttl_ms=TTL_S * 1000))
    cluster.set_clock_offset(CLOCK_STEP_S)
    time.sleep(5)
    wait_until(lambda: send_request("PUT", "tenants/other/keys/key", "value"))
    wait_until(lambda: send_request("GET", "status")["tail_record_count"] == 0)
    time.sleep(5)

    # No checkpoint of the killed store has the rest, so its segments are replayed.
    send_request("PUT", "retention", {"retention_ms": (RETENTION_S + 1) * 1000})
    send_request("PUT", "tenants/acme/limits", {"writes_per_s": 500, "watch_count": 7})
    valid_token, *revoked_tokens = (
        send_request("POST", "tokens", {"tenant": tenant, "scope": "read"})["token"]
        for tenant in ["acme", "acme", *(["deleted", "other"] if format_version >= 2 else [])]
    )
    send_request("POST", "tokens/revoke", {"token": revoked_tokens[0]})
    if format_version >= 2:
        send_request("POST", "tokens/revoke", {"tenant": "other"})
        retention = {"retention_ms": 300_000, "destroy_history": True}
        send_request("PUT", "tenants/other/retention", retention)
        send_request("PUT", "tenants/deleted/keys/key", "value")
        send_request("DELETE", "tenants/deleted", {"destroy_history": True})
    committed_id, refused_id = cluster.create_request_id(), cluster.create_request_id()
    refused_write = {
        "conditions": [{"key": "lock", "txid": 0}],
        "mutations": [{"op": "put", "key": "lock", "value": "refused"}],
    }
    send_request("POST", "tenants/acme/transactions", refused_write, refused_id, status=412)
    commits += [write_key("lock", None), write_key("balance", "50", committed_id)]
    if has_backup:
        command = [str(cluster.binary), "backup", "s3://logkv/backup"]
        subprocess.run(command, env=cluster.variables, check=True)
    return {
        "format_version": format_version,
        "commits": commits,
        "commit_after_backup": write_key("balance", "0"),
        "committed_request_id": committed_id,
        "refused_request_id": refused_id,
        "valid_token": valid_token,
        "revoked_tokens": revoked_tokens,
        "end_time_s": int(time.time()) + CLOCK_STEP_S,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--creator", type=Path, help="the binary that creates the store")
    parser.add_argument("--no-backup", action="store_true", help="release 0.1 has no `backup`")
    arguments = parser.parse_args()
    arguments.output_directory.mkdir()
    with tempfile.TemporaryDirectory() as directory:
        objects_directory = Path(directory, "bucket/objects")
        with ExitStack() as exit_stack:
            cluster = Cluster(arguments.binary.resolve(), Path(directory), exit_stack)
            if arguments.creator:
                creator = cluster.start_sequencer(arguments.creator.resolve())
                wait_until(lambda: any(objects_directory.glob("killed/log/*/*.object")))
                creator.kill()
            cluster.start_sequencer(cluster.binary)
            sizes = ["--memory-size=256MiB", "--cache-size=256MiB"]
            cluster.start_role(
                cluster.binary, "compute", cluster.node_port, "--cache-dir=cache", *sizes
            )
            expected = write_history(cluster, not arguments.no_backup)
        for source in objects_directory.rglob("*.object"):
            name = source.relative_to(objects_directory).with_suffix("")
            if name.parts[1] != "reserve":
                destination = arguments.output_directory / unquote(str(name))
                destination.parent.mkdir(parents=True, exist_ok=True)
                destination.write_bytes(source.read_bytes())
    (arguments.output_directory / "expected.json").write_text(json.dumps(expected, indent=2) + "\n")


if __name__ == "__main__":
    main()
