"""A store of separate processes, on fixed ports of the test's own network namespace."""

import http.client
import itertools
import json
import os
import secrets
import shutil
import signal
import subprocess
import threading
import time
import uuid
from pathlib import Path
from urllib.parse import quote

import xxhash

REPOSITORY = Path(__file__).parents[2]
FIXTURE_DIRECTORY = REPOSITORY / "tests/fixtures"
PORTS = itertools.count(20000)
ADMIN_TOKEN = secrets.token_hex(16)
FAILING_INDEX_PUTS = [{"method": "PUT", "prefix": "index/", "action": "fail"}]


def get_binary():
    return os.environ["LOGKV_TEST_BINARY"]


def wait_until(is_done, timeout_s, interval_s=0.1):
    """Returns whether `is_done` became true within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not is_done():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_s)
    return True


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def create_request_id(offset_s=0):
    """Returns a UUIDv7 of the current time plus `offset_s`."""
    fixed_bits = int((time.time() + offset_s) * 1000) << 80 | 7 << 76 | 2 << 62
    return uuid.UUID(int=fixed_bits | secrets.randbits(62))


def hash_tenant(tenant):
    return xxhash.xxh3_64_intdigest(tenant.encode())


def copy_objects(source_directory, objects_directory):
    """Stores each file under `source_directory` as an object of a stopped stand-in."""
    for path in filter(Path.is_file, source_directory.rglob("*")):
        name = str(path.relative_to(source_directory)).replace(".", "%2E")
        (objects_directory / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(path, objects_directory / f"{name}.object")


def run_cli(endpoint, *arguments, tenant="acme", timeout_s=120):
    variables = {"LOGKV_ENDPOINT": endpoint, "LOGKV_TOKEN": ADMIN_TOKEN, "LOGKV_TENANT": tenant}
    return subprocess.run(
        [get_binary(), *map(str, arguments)],
        env=os.environ | variables,
        capture_output=True,
        text=True,
        timeout=timeout_s,
    )


class Connection:
    """One keep-alive HTTP connection. A network error is returned as status 0."""

    def __init__(self, address, token=ADMIN_TOKEN, timeout_s=30):
        self.connection = http.client.HTTPConnection(address, timeout=timeout_s)
        self.headers = {"Authorization": f"Bearer {token}"} if token else {}

    def send_request(self, method, path, body=None, headers=None):
        """Returns the status and the body. A write gets a new request ID unless it has one."""
        headers = self.headers | (headers or {})
        if method != "GET":
            headers.setdefault("Idempotency-Key", str(create_request_id()))
        if isinstance(body, dict | list):
            body, headers["Content-Type"] = json.dumps(body), "application/json"
        try:
            self.connection.request(method, path, body, headers)
            response = self.connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            self.connection.close()
            return 0, repr(error).encode()

    def request_json(self, method, path, body=None):
        """Returns the decoded response. It repeats the request after a temporary failure.

        A change of a setting gets the `settings_version` that its first refusal supplies.
        """
        headers, deadline = {"Idempotency-Key": str(create_request_id())}, time.monotonic() + 40
        while True:
            status, response = self.send_request(method, path, body, headers)
            if status in (200, 204):
                return json.loads(response or "null")
            if (
                status == 400
                and (version := json.loads(response)["error"].get("settings_version")) is not None
            ):
                path += f"?settings_version={version}"
                continue
            is_retryable = status in (0, 429, 503, 504) and time.monotonic() < deadline
            assert is_retryable, f"{method} {path} returned {status} {response[:300]}"
            time.sleep(0.2)

    def get_key(self, tenant, key, query=""):
        return self.send_request("GET", f"/v1/tenants/{tenant}/keys/{quote(key)}{query}")

    def put_key(self, tenant, key, value=b"value", headers=None):
        return self.send_request("PUT", f"/v1/tenants/{tenant}/keys/{quote(key)}", value, headers)


class Process:
    """A logkv server, on loopback or on a `hosts.Host`."""

    def __init__(self, role, options, variables, host=None):
        self.host, self.variables, self.port = host, variables, next(PORTS)
        self.address = f"{host.ip_address if host else '127.0.0.1'}:{self.port}"
        self.url = f"http://{self.address}"
        self.command = [get_binary(), role, f"--listen={self.address}", "--threads=2", *options]
        if host:
            self.command = [*host.command_prefix, *self.command, "--allow-plaintext"]
        self.log_path = Path(f"{role}-{self.port}.log").resolve()
        self.start_process()

    def start_process(self):
        with self.log_path.open("a") as log_file:
            self.child = subprocess.Popen(
                self.command, env=os.environ | self.variables, stdout=log_file, stderr=log_file
            )

    def stop_process(self, signal_number=signal.SIGKILL):
        self.child.send_signal(signal_number)
        self.child.wait()

    def open_connection(self, token=ADMIN_TOKEN, timeout_s=30):
        return Connection(self.address, token, timeout_s)

    def request_json(self, method, path, body=None):
        return self.open_connection().request_json(method, path, body)


class Node(Process):
    def __init__(self, options, variables, host, cache_directory):
        self.cache_directory = cache_directory
        super().__init__("compute", [*options, f"--cache-dir={cache_directory}"], variables, host)

    def is_ready(self):
        return self.open_connection(timeout_s=2).send_request("GET", "/readyz")[0] == 200

    def wait_until_ready(self):
        assert wait_until(self.is_ready, 60), f"not ready: {self.log_path.read_text()[-1000:]}"

    def get_status(self):
        return self.request_json("GET", "/v1/status")

    def sum_metric(self, prefix):
        """Returns the sum of the series whose name and labels start with `prefix`."""
        lines = self.open_connection().send_request("GET", "/metrics")[1].decode().splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith(prefix))

    def write_values(self, tenant, values):
        """Commits one transaction, and returns its txid."""
        mutations = [{"op": "put", "key": key, "value": value} for key, value in values.items()]
        path = f"/v1/tenants/{tenant}/transactions"
        return self.request_json("POST", path, {"mutations": mutations})["txid"]

    def wait_for_empty_tail(self):
        is_empty = wait_until(lambda: self.get_status()["tail_record_count"] == 0, 90, 0.5)
        assert is_empty, "the tail is not indexed"

    def delete_tenant(self, tenant):
        self.request_json("DELETE", f"/v1/tenants/{tenant}", {"destroy_history": True})

    def wait_for_write(self, timeout_s):
        """Returns whether a put succeeded within `timeout_s`."""
        connection, deadline = self.open_connection(), time.monotonic() + timeout_s
        has_succeeded = wait_until(lambda: connection.put_key("acme", "key")[0] == 200, timeout_s)
        return has_succeeded and time.monotonic() < deadline

    def create_token(self, tenant, scope="write"):
        return self.request_json("POST", "/v1/tokens", {"tenant": tenant, "scope": scope})["token"]

    def set_retention(self, retention_s):
        body = {"retention_ms": retention_s * 1000, "destroy_history": True}
        self.request_json("PUT", "/v1/retention", body)


class Store:
    """The sequencers and nodes on the bucket `logkv` of the server at `bucket_url`."""

    def __init__(self, bucket_url, network=None, root=""):
        self.network, self.sequencers, self.nodes = network, [], []
        self.variables = {
            "AWS_ACCESS_KEY_ID": "logkv",
            "AWS_SECRET_ACCESS_KEY": ADMIN_TOKEN,
            "AWS_REGION": "us-east-1",
            "AWS_ALLOW_HTTP": "true",
            "AWS_ENDPOINT_URL": bucket_url,
            "LOGKV_BUCKET_URL": f"s3://logkv/{root}".rstrip("/"),
            "LOGKV_ADMIN_TOKEN": ADMIN_TOKEN,
            "LOGKV_CLUSTER_SECRETS": "cluster-secret-of-the-known-issues",
        }

    def add_host(self):
        return self.network.add_host() if self.network else None

    def add_sequencer(self, *options, memory_size="128MiB", **variables):
        options, variables = [f"--memory-size={memory_size}", *options], self.variables | variables
        self.sequencers.append(Process("sequencer", options, variables, self.add_host()))
        return self.sequencers[-1]

    def add_standby(self, **variables):
        standby = self.add_sequencer(**variables)
        is_listed = wait_until(lambda: self.nodes[0].get_status()["standby_addresses"], 30)
        assert is_listed, "the status lists no standby"
        return standby

    def start_node(
        self,
        memory_size="128MiB",
        cache_size="128MiB",
        cache_directory=None,
        host=None,
        **variables,
    ):
        """Does not wait for the node. A `cache_size` of None selects the default."""
        options = [f"--memory-size={memory_size}"]
        options += [f"--cache-size={cache_size}"] if cache_size else []
        cache_directory = cache_directory or Path(f"cache-{uuid.uuid4()}").resolve()
        variables = self.variables | variables
        self.nodes.append(Node(options, variables, host or self.add_host(), cache_directory))
        return self.nodes[-1]

    def add_nodes(self, node_count, **options):
        """Returns the new nodes, once they are ready and in the topology."""
        for _ in range(node_count):
            self.start_node(**options)
        for node in self.nodes:
            node.wait_until_ready()
        is_complete = wait_until(
            lambda: {node.url for node in self.nodes} <= set(self.get_topology()["node_urls"]), 30
        )
        assert is_complete, "the topology lacks a node"
        return self.nodes[-node_count:]

    def add_node(self, **options):
        return self.add_nodes(1, **options)[0]

    def start_command(self, *arguments, **variables):
        """Starts a command that uses the bucket. Its output goes to the file `command.log`."""
        with Path("command.log").open("a") as log_file:
            return subprocess.Popen(
                [get_binary(), *arguments],
                env=os.environ | self.variables | variables,
                stdout=log_file,
                stderr=log_file,
            )

    def run_command(self, *arguments, **variables):
        assert self.start_command(*arguments, **variables).wait() == 0, Path(
            "command.log"
        ).read_text()

    def restart_on_root(self, root):
        """Kills the sequencers and the nodes, and starts them on another root of the bucket."""
        processes = [*self.sequencers, *self.nodes]
        for process in processes:
            process.stop_process()
        for each in self, *processes:
            each.variables["LOGKV_BUCKET_URL"] = f"s3://logkv/{root}"
        for process in processes:
            process.start_process()
        self.nodes[0].wait_until_ready()

    def get_topology(self):
        return self.nodes[0].request_json("GET", "/v1/topology")

    def list_replicas(self, tenant):
        topology, tenant_hash = self.get_topology(), hash_tenant(tenant)
        routes = [each for each in topology["routes"] if int(each["first_hash"], 16) <= tenant_hash]
        nodes_by_url = {node.url: node for node in self.nodes}
        return [nodes_by_url[topology["node_urls"][index]] for index in routes[-1]["node_indexes"]]


class StandInStore(Store):
    """A store on the bucket stand-in. With a `hosts.Network`, each process has its own host."""

    def __init__(
        self,
        profile="reference",
        network=None,
        initial_objects=None,
        tmpfs_size=None,
        bucket_variables=(),
        root="",
    ):
        super().__init__("", network, root)
        directory = Path("bucket").resolve()
        self.objects_directory = directory / "objects"
        if tmpfs_size:
            directory.mkdir()
            command = ["mount", "-t", "tmpfs", "-o", f"size={tmpfs_size}", "tmpfs", directory]
            subprocess.run(command, check=True)
        if initial_objects:
            copy_objects(initial_objects, self.objects_directory / root)
        options = [f"--data-dir={directory}", f"--profile={profile}"]
        variables = self.variables | dict(bucket_variables)
        self.bucket = Process("bucket", options, variables, self.add_host())
        self.variables["AWS_ENDPOINT_URL"] = self.bucket.url
        self.get_bucket_counter("log", "put_count")

    def get_bucket_counter(self, prefix, name):
        counters = self.bucket.request_json("GET", "/_control/stats")["prefixes"]
        return counters.get(prefix, {}).get(name, 0)

    def delete_object(self, name):
        """Deletes through the running stand-in, whose listings do not notice a deleted file."""
        arguments = ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"logkv:{ADMIN_TOKEN}"]
        arguments += ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
        arguments += ["--data", f"<Delete><Object><Key>{name}</Key></Object></Delete>"]
        url = f"{self.bucket.url}/logkv?delete="
        subprocess.check_output(["curl", "-sS", "--fail", *arguments, url])

    def set_bucket_faults(self, faults):
        self.bucket.request_json("PUT", "/_control/faults", faults)


def start_minio_store():
    """Returns a store on a MinIO server, and the port of that server."""
    port = next(PORTS)
    address = f"127.0.0.1:{port}"
    variables = {
        "MINIO_ROOT_USER": "logkv",
        "MINIO_ROOT_PASSWORD": ADMIN_TOKEN,
        "MINIO_UPDATE": "off",
        "MINIO_BROWSER": "off",
        "MINIO_CALLHOME_ENABLE": "off",
        "GOMAXPROCS": "2",
    }
    Path("minio/logkv").mkdir(parents=True)
    subprocess.Popen(
        ["minio", "server", "--quiet", f"--address={address}", "minio"],
        env=os.environ | variables,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    connection = Connection(address, token=None)
    is_ready = wait_until(
        lambda: connection.send_request("GET", "/minio/health/cluster")[0] == 200, 60
    )
    assert is_ready, "MinIO is not ready"
    return Store(f"http://{address}"), port


def start_store(*sequencer_options, node_count=1, **store_options):
    """Returns a store on the stand-in with one sequencer, followed by its nodes."""
    store = StandInStore(**store_options)
    store.add_sequencer(*sequencer_options)
    return store, *store.add_nodes(node_count)
