"""Buckets with separately started processes, for stores that move between regions."""

import contextlib
import json
import os
import select
import signal
import socket
import socketserver
import subprocess
import threading
import urllib.error
from unittest import mock

import logkv
from cluster import BINARY, TIMEOUT_S, send_request, wait_until

SECRET = "0123456789abcdef0123456789abcdef"
BUCKET_URL = "s3://logkv"


def get_error_message(url, method="GET", token=SECRET):
    """Returns the body of an error response, and "" after a success."""
    try:
        send_request(method, url, token, None if method == "GET" else "value")
    except urllib.error.HTTPError as error:
        with error:
            return error.read().decode()
    return ""


@contextlib.contextmanager
def pause_processes(*processes):
    for process in processes:
        process.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        for process in processes:
            process.send_signal(signal.SIGCONT)


@contextlib.contextmanager
def open_relay(url):
    """Yields a loopback server that forwards to `url`, and the function that starts it."""

    def forward_bytes(client, *_):
        address = ("127.0.0.1", int(url.rpartition(":")[2]))
        with socket.create_connection(address) as upstream, contextlib.suppress(OSError):
            peers = {client: upstream, upstream: client}
            while True:
                sender = select.select(peers, [], [])[0][0]
                if not (data := sender.recv(65536)):
                    return
                peers[sender].sendall(data)

    with contextlib.ExitStack() as stack:
        server = stack.enter_context(
            socketserver.ThreadingTCPServer(("127.0.0.1", 0), forward_bytes)
        )
        server.daemon_threads = True

        def start_forwarding():
            threading.Thread(target=server.serve_forever).start()
            stack.callback(server.shutdown)

        yield server, start_forwarding


class Region:
    """A stand-in, and the processes that use it. All end with `stack`."""

    bucket_url = BUCKET_URL

    def __init__(self, stack, directory, profile="instant"):
        self._stack, self._directory, self.servers = stack, directory, []
        self._start_bucket(profile)
        self._node_address = self._reserve_address()
        self.url = f"http://{self._node_address}"

    def _start_bucket(self, profile):
        self.variables = {
            "AWS_ALLOW_HTTP": "true",
            "AWS_ACCESS_KEY_ID": "logkv",
            "AWS_SECRET_ACCESS_KEY": SECRET,
        }
        self.bucket, self.variables["AWS_ENDPOINT_URL"] = self._start_role(
            "bucket", "--data-dir", self._directory, f"--profile={profile}"
        )

    def _reserve_address(self):
        """Returns an address for a process, which clients can name before that starts."""
        reservation = self._stack.enter_context(socket.socket())
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{reservation.getsockname()[1]}"

    def _create_environment(self, destination=None):
        environment = os.environ | self.variables
        environment |= {"LOGKV_ADMIN_TOKEN": SECRET, "LOGKV_CLUSTER_SECRETS": SECRET}
        variables = destination.variables if destination else {}
        return environment | {f"LOGKV_DESTINATION_{name}": text for name, text in variables.items()}

    def _start_process(self, arguments, destination=None, binary=BINARY):
        options = {"env": self._create_environment(destination), "stdout": subprocess.PIPE}
        process = subprocess.Popen([binary, *arguments], text=True, **options)
        self._stack.enter_context(process)
        self._stack.callback(process.kill)
        return process

    def _start_role(self, *arguments, binary=BINARY):
        process = self._start_process(
            [*arguments, "--listen", "127.0.0.1:0", "--threads=2"], binary=binary
        )
        return process, process.stdout.readline().split()[-1]

    def start_sequencer(self, binary=BINARY):
        self.servers.append(
            self._start_role("sequencer", "--bucket-url", self.bucket_url, binary=binary)[0]
        )

    def start_node(self, *, waits_until_ready=True):
        arguments = ["--bucket-url", self.bucket_url, "--cache-dir", f"{self._directory}-cache"]
        arguments += ["--memory-size=256MiB", "--cache-size=256MiB"]
        arguments += ["--listen", self._node_address, "--threads=2"]
        self.servers.append(self._start_process(["compute", *arguments]))
        if waits_until_ready:
            assert self.url in self.servers[-1].stdout.readline()
        wait_until(self._is_node_listening, "the node listens")

    def _is_node_listening(self):
        with socket.socket() as connection:
            return connection.connect_ex(("127.0.0.1", int(self.url.rpartition(":")[2]))) == 0

    def start_cluster(self):
        self.start_sequencer()
        self.start_node()

    def kill_cluster(self):
        while self.servers:
            self.servers[-1].kill()
            self.servers.pop().wait()

    def create_client(self, *other_regions, token=SECRET, **options):
        urls = [region.url for region in (self, *other_regions)]
        client = logkv.Client(tenant="acme", endpoint=urls, token=token, **options)
        return self._stack.enter_context(client)

    def send_request(self, method, path, body=None):
        return json.loads(send_request(method, self.url + path, SECRET, body) or "null")

    def run_command(self, *arguments, destination=None, binary=BINARY):
        """Returns the JSON output, or the error."""
        options = {"env": self._create_environment(destination), "timeout": TIMEOUT_S}
        result = subprocess.run([binary, *arguments, "--json"], capture_output=True, **options)
        return result.stderr.decode() if result.returncode else json.loads(result.stdout)

    def copy_to(self, destination, *arguments):
        arguments = ("backup", destination.bucket_url, "--bucket-url", self.bucket_url, *arguments)
        return self.run_command(*arguments, destination=destination)

    def promote_copy(self, destination, *arguments):
        return self.run_command(
            "promote", destination.bucket_url, *arguments, destination=destination
        )

    def start_promotion(self, destination, source_endpoint, *arguments):
        """Returns a process that reaches this bucket at `source_endpoint`."""
        with mock.patch.dict(self.variables, AWS_ENDPOINT_URL=source_endpoint):
            return self._start_process(
                ["promote", BUCKET_URL, "--bucket-url", self.bucket_url, *arguments], destination
            )

    def set_faults(self, *faults):
        url = f"{self.variables['AWS_ENDPOINT_URL']}/_control/faults"
        send_request("PUT", url, SECRET, list(faults))

    def list_problems(self):
        return self.run_command("verify", "--bucket-url", self.bucket_url)["problems"]

    def delete_object(self, *names):
        objects = "".join(f"<Object><Key>{name}</Key></Object>" for name in names)
        arguments = ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"logkv:{SECRET}"]
        arguments += ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
        arguments += ["--data", f"<Delete>{objects}</Delete>"]
        url = f"{self.variables['AWS_ENDPOINT_URL']}/logkv?delete="
        subprocess.run(["curl", "-sS", "--fail-with-body", *arguments, url], check=True)

    def list_objects(self, prefix):
        root = self._directory / "objects"
        return {
            os.path.relpath(f"{directory}/{name}", root).removesuffix(".object")
            for directory, _, names in os.walk(root / prefix)
            for name in names
        }

    def start_follower(self, destination):
        """Returns once `destination` is a continuous copy."""
        assert "txid" in dict(self.copy_to(destination, "--incremental"))
        return self.resume_follower(destination)

    def resume_follower(self, destination):
        """Like `start_follower`, for a `destination` that already has copy records."""
        records = destination._directory / "objects/copy/records"
        record_count = len(os.listdir(records))
        arguments = ["backup", BUCKET_URL, "--bucket-url", self.bucket_url, "--follow"]
        follower = self._start_process(arguments, destination)
        wait_until(lambda: len(os.listdir(records)) > record_count, "the follower has started")
        return follower

    def start_follower_with_metrics(self, destination):
        """Returns the process and the URL of its metrics at once."""
        address = self._reserve_address()
        arguments = ["backup", BUCKET_URL, "--bucket-url", self.bucket_url, "--follow"]
        follower = self._start_process([*arguments, "--metrics-listen", address], destination)
        return follower, f"http://{address}/metrics"
