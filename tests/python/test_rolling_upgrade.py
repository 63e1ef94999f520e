"""A loaded cluster of the previous release's binary is upgraded, rolled back and upgraded again."""

import contextlib
import json
import os
import shutil
import subprocess
import sys
import urllib.error
from pathlib import Path

import pytest

import logkv
from cluster import BINARY, REPOSITORY, TARGET_DIRECTORY, TIMEOUT_S, send_request, wait_until
from regions import BUCKET_URL, SECRET, Region, get_error_message

RELEASE_DIRECTORY = TARGET_DIRECTORY / "previous-release"
PREVIOUS_BINARY = RELEASE_DIRECTORY / "logkv"
NEWEST_FORMAT_VERSIONS = {PREVIOUS_BINARY: 5, BINARY: 6}
# Each release's sequencer serves the other's nodes, and hands over to the other's standby.
RESTART_ORDER = ["sequencer", "compute", "sequencer", "compute", "compute"]


class MixedCluster(Region):
    """Servers at fixed addresses, each of which runs either release."""

    def __init__(self, stack, directory):
        super().__init__(stack, directory)
        self.roles = {self._reserve_address(): role for role in RESTART_ORDER}
        self.urls = [f"http://{name}" for name, role in self.roles.items() if role == "compute"]
        self.variables |= {"LOGKV_BUCKET_URL": BUCKET_URL, "LOGKV_TOKEN": SECRET}
        self.variables |= {"LOGKV_ENDPOINT": ",".join(self.urls), "LOGKV_TIMEOUT": "60s"}
        self.processes = {}

    def start_server(self, address, binary):
        arguments = [self.roles[address], "--listen", address, "--threads=2"]
        arguments += ["--memory-size=256MiB"]
        if self.roles[address] == "compute":
            arguments += ["--cache-dir", f"{self._directory}-{address}", "--cache-size=256MiB"]
        else:
            arguments += ["--shards=4"]
        self.processes[address] = self._start_process(arguments, binary=binary)

    def replace_server(self, address, binary):
        self.processes[address].terminate()
        assert self.processes[address].wait(2 * TIMEOUT_S) == 0, f"{address} has failed"
        self.start_server(address, binary)

    def restart_server(self, address, binary):
        self.replace_server(address, binary)
        self.wait_until_ready()

    def query_server(self, url):
        """Returns the body of a success. A server that has exited fails the test."""
        for address, process in self.processes.items():
            assert process.poll() is None, f"{address} has exited: {process.args}"
        with contextlib.suppress(urllib.error.URLError, ConnectionError):
            return send_request("GET", url, SECRET)

    def get_status(self):
        url = f"{self.urls[0]}/v1/status"
        return json.loads(wait_until(lambda: self.query_server(url), "a node returns the status"))

    def check_refusals(self):
        """Sends each node a write and a change of a setting that the sequencer must refuse."""
        transaction = {
            "conditions": [{"key": "absent", "txid": 1}],
            "mutations": [{"op": "delete", "key": "absent"}],
        }
        for url in self.urls:
            with pytest.raises(urllib.error.HTTPError, match="412"):
                send_request("POST", f"{url}/v1/tenants/other/transactions", SECRET, transaction)
            with pytest.raises(urllib.error.HTTPError, match="400"):
                send_request("PUT", f"{url}/v1/retention", SECRET, {"retention_ms": 1000})

    def check_new_reads(self, tenant):
        """A node of this release serves the reads that the tenant's replicas may not know."""
        for url in self.urls:
            if self.processes[url.removeprefix("http://")].args[0] == BINARY:
                path = f"{url}/v1/tenants/{tenant}"
                total = json.loads(send_request("GET", f"{path}/aggregate?prefix=count", SECRET))
                assert total["count"] == 1
                history = send_request("GET", f"{path}/history?reverse=true&limit=1", SECRET)
                assert len(history.splitlines()) == 2

    def wait_until_ready(self):
        """Waits until every server has joined with its release, and every node is warm."""

        def has_every_server():
            versions = self.get_status()["newest_format_versions"]
            return {name.removeprefix("http://"): versions[name] for name in versions} == {
                address: NEWEST_FORMAT_VERSIONS[process.args[0]]
                for address, process in self.processes.items()
            }

        def is_every_node_warm():
            bodies = (self.query_server(f"{url}/readyz?warm=true") for url in self.urls)
            return None not in bodies

        wait_until(has_every_server, "every server has joined")
        wait_until(is_every_node_warm, "every node is warm")


class Clients:
    """A release's Python client on a tenant of its own, and its command line's watch of that."""

    def __init__(self, stack, cluster, binary, directory):
        self.binary, self.tenant = binary, f"format-{NEWEST_FORMAT_VERSIONS[binary]}"
        self._cluster, self._watch_path = cluster, directory / f"{self.tenant}.jsonl"
        self._stack, self._puts = stack, []
        self._environment = os.environ | cluster.variables | {"LOGKV_TENANT": self.tenant}
        if binary == PREVIOUS_BINARY:
            self._environment["PYTHONPATH"] = str(RELEASE_DIRECTORY / "packages")
        command = [binary, "watch", "keys/", f"--after={self.put_key()}", "--json"]
        self._watch = self._start_process(command, stack.enter_context(self._watch_path.open("w")))
        command = [sys.executable, Path(__file__).with_name("upgrade_client.py")]
        self._program = self._start_process(command, subprocess.PIPE)
        module_path = Path(self._program.stdout.readline())
        assert module_path.is_relative_to(RELEASE_DIRECTORY) == (binary == PREVIOUS_BINARY)

    def _start_process(self, command, output):
        options = {"env": self._environment, "stdin": subprocess.PIPE, "stdout": output}
        process = self._stack.enter_context(subprocess.Popen(command, text=True, **options))
        self._stack.callback(process.kill)
        return process

    def _run_command(self, *arguments):
        command = [self.binary, *arguments, "--json"]
        return json.loads(subprocess.check_output(command, env=self._environment))

    def put_key(self):
        key = f"puts/{len(self._puts):03}"
        self._puts.append((self._run_command("put", key, key)["txid"], key))
        return self._puts[-1][0]

    def wait_for_write(self):
        """Returns the txid of a new write of the Python client, after one of the command line."""
        put_txid = self.put_key()

        def find_later_txid():
            assert (self._program.poll(), self._watch.poll()) == (None, None), "a client has failed"
            return max([txid for txid, _ in self._list_watched_writes() if txid > put_txid] or [0])

        return wait_until(find_later_txid, "the command line's watch has a new write")

    def _list_watched_writes(self):
        rows = map(json.loads, self._watch_path.read_text().split("\n")[:-1])
        return [(row["txid"], change["key"]) for row in rows for change in row["changes"]]

    def stop_and_check_record(self):
        output = self._program.communicate(timeout=3 * TIMEOUT_S)[0]
        assert self._program.returncode == 0, "the Python client has failed"
        record = json.loads(output)
        writes = [(txid, key) for txid, key, _ in record["writes"]]
        assert [count for *_, count in record["writes"]] == list(range(1, len(writes) + 1))
        assert list(map(tuple, record["events"])) == writes
        wait_until(lambda: "keys/end" in dict(self._list_watched_writes()).values(), "it ends")
        assert self._list_watched_writes()[:-1] == writes
        assert record["scans"]
        for scan_txid, key_count in record["scans"]:
            assert key_count == sum(txid <= scan_txid for txid, _ in writes), f"txid {scan_txid}"

        expected = {key: (txid, key.encode()) for txid, key in writes + self._puts}
        expected["count"] = (writes[-1][0], b"%d" % len(writes))
        with logkv.Client(self._cluster.urls, SECRET, tenant=self.tenant, timeout=60) as client:
            actual = {entry.key: (entry.txid, entry.value) for entry in client.scan()}
            assert actual.pop("keys/end")
            assert actual == expected
            history = client.history("keys/", through=writes[-1][0])
            assert [(each.txid, each.changes[0].key) for each in history] == writes


@pytest.mark.skipif(not PREVIOUS_BINARY.exists(), reason="run scripts/build-previous-release")
def test_upgrade_and_rollback_fail_no_request_of_either_releases_clients(tmp_path):
    with contextlib.ExitStack() as stack:
        cluster = MixedCluster(stack, tmp_path / "store")
        for address in cluster.roles:
            cluster.start_server(address, PREVIOUS_BINARY)
        cluster.wait_until_ready()
        clients = [Clients(stack, cluster, binary, tmp_path) for binary in NEWEST_FORMAT_VERSIONS]

        def wait_for_writes():
            return min(each.wait_for_write() for each in clients)

        def index_and_verify_store(binaries):
            """Afterwards, the next release to run must read this one's layers."""
            txid = wait_for_writes()

            def is_indexed():
                shards = cluster.get_status()["shards"]
                return all(
                    s["watermark_txid"] >= txid or not s["tail_record_count"] for s in shards
                )

            wait_until(is_indexed, f"txid {txid} is indexed")
            for binary in binaries:
                report = cluster.run_command("verify", binary=binary)
                assert isinstance(report, dict), f"{binary}: {report}"
                assert report["problems"] == []

        index_and_verify_store([BINARY])
        for binary in [BINARY, PREVIOUS_BINARY, BINARY]:
            for address in cluster.roles:
                print(f"restarting {cluster.roles[address]} {address}: {binary}", file=sys.stderr)
                cluster.restart_server(address, binary)
                wait_for_writes()
                cluster.check_refusals()
                for each in clients:
                    cluster.check_new_reads(each.tenant)
            assert cluster.get_status()["format_version"] == 5
            index_and_verify_store(NEWEST_FORMAT_VERSIONS)

        cluster.run_command("upgrade-format", "6")
        assert cluster.get_status()["format_version"] == 6
        assert "needs a newer release" in cluster.run_command("verify", binary=PREVIOUS_BINARY)
        index_and_verify_store([BINARY])
        for each in clients:
            each.stop_and_check_record()


@pytest.mark.skipif(not PREVIOUS_BINARY.exists(), reason="run scripts/build-previous-release")
def test_store_in_format_4_refuses_a_new_node_until_a_new_sequencer_upgrades_it(tmp_path, capfd):
    # The first sequencer inherits the format of this claim.
    (tmp_path / "store/objects/epochs").mkdir(parents=True)
    for name in ["origin", "store", "epochs/0000000001"]:
        source = REPOSITORY / "tests/fixtures/release-0.5-format-4/bucket" / name
        shutil.copyfile(source, tmp_path / f"store/objects/{name}.object")
    log_parts = []

    def has_logged(text):
        log_parts.append(capfd.readouterr().err)
        return text in "".join(log_parts)

    with contextlib.ExitStack() as stack:
        cluster = MixedCluster(stack, tmp_path / "store")
        for address in cluster.roles:
            cluster.start_server(address, PREVIOUS_BINARY)
        cluster.wait_until_ready()
        clients = Clients(stack, cluster, PREVIOUS_BINARY, tmp_path)

        node_address = list(cluster.roles)[-1]
        cluster.replace_server(node_address, BINARY)
        wait_until(lambda: has_logged("run `logkv upgrade-format 5`"), "the node names the remedy")
        clients.wait_for_write()
        assert get_error_message(f"http://{node_address}/readyz")
        status = cluster.get_status()
        assert status["format_version"] == 4

        sequencers = {address for address, role in cluster.roles.items() if role == "sequencer"}
        [standby_address] = sequencers - {status["sequencer_address"]}
        cluster.restart_server(standby_address, BINARY)
        assert has_logged("upgrading the store to format 5")
        assert cluster.get_status()["format_version"] == 5
        for address in standby_address, node_address:
            cluster.restart_server(address, PREVIOUS_BINARY)
        clients.wait_for_write()
        clients.stop_and_check_record()
