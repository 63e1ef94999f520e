"""The fast log's commands, on real processes."""

import contextlib
import json
import os
import signal
import subprocess
import urllib.error
from concurrent.futures import ThreadPoolExecutor
from itertools import count, takewhile
from threading import Event

import pytest

import logkv
from cluster import BINARY, TIMEOUT_S, run_process, send_request, start_cluster, wait_until


def get_status(cluster):
    return json.loads(cluster.send_request("GET", "/v1/status"))


def list_log_bucket_urls(cluster):
    return [bucket["url"] for bucket in cluster.read_description()["log_buckets"]]


@contextlib.contextmanager
def start_bucket(cluster, directory, profile):
    """Yields the URL of another stand-in with the credentials of `cluster`."""
    variables = cluster.read_description()["bucket"]["environment"]
    environment = os.environ | variables | {"LOGKV_ADMIN_TOKEN": cluster.admin_token}
    command = [BINARY, "bucket", "--listen=127.0.0.1:0", "--threads=1", f"--profile={profile}"]
    command += ["--data-dir", directory]
    with run_process(command, env=environment, stdout=subprocess.PIPE, text=True) as process:
        yield next(word for word in process.stdout.readline().split() if "http://" in word)


@contextlib.contextmanager
def write_continuously(cluster):
    """Writes one key after another. At the end, each must have its acknowledged txid."""
    is_stopped, client = Event(), cluster.create_client("writer")

    def write_keys():
        keys = (f"key-{index}" for index in takewhile(lambda _: not is_stopped.is_set(), count()))
        return {key: client.put(key, key).txid for key in keys}

    with client, ThreadPoolExecutor(1) as executor:
        future = executor.submit(write_keys)
        try:
            yield
        finally:
            is_stopped.set()
        txids = future.result()
        assert txids
        assert {entry.key: entry.txid for entry in client.scan()} == txids


def test_switches_fail_no_write_and_disabled_buckets_are_not_needed(tmp_path):
    with start_cluster(tmp_path, "--fast-log") as cluster, cluster.create_client("acme") as client:
        urls = list_log_bucket_urls(cluster)
        wait_until(lambda: client.get_log_mode() == "fast", "the log is fast")
        with write_continuously(cluster):
            client.disable_fast_log()
            assert client.get_log_mode() == "standard"
            assert "two limits" in cluster.run_command("acme", "fast-log", "enable", *urls).decode()
            wait_until(lambda: client.get_log_mode() == "fast", "the log is fast again")
            result = json.loads(cluster.run_command("acme", "fast-log", "disable", "--json"))
            assert result == {"log_mode": "standard", "fast_log_urls": []}
            for url in urls:
                send_request("DELETE", f"{url}/_control/objects", cluster.admin_token)
            for sequencer in cluster.read_description()["sequencers"]:
                os.kill(sequencer["pid"], signal.SIGKILL)
            client.put("key", "value")
        actions = [event.action for event in client.list_admin_events()]
        assert actions == ["enable_fast_log", "disable_fast_log"] * 2


def test_killed_cluster_is_verified_and_restarts_on_other_ports(tmp_path):
    with start_cluster(tmp_path, "--fast-log") as cluster, cluster.create_client("acme") as client:
        wait_until(lambda: client.get_log_mode() == "fast", "the log is fast")
        description = cluster.read_description()
        txid = client.put("key", "value").txid
        # A paused sequencer cannot end its epoch, and `up` then kills it.
        for sequencer in description["sequencers"]:
            os.kill(sequencer["pid"], signal.SIGSTOP)
        with open(f"/proc/{description['bucket']['pid']}/stat") as file:
            os.kill(int(file.read().rpartition(")")[2].split()[1]), signal.SIGKILL)
    (tmp_path / "cluster.json").unlink()
    subprocess.run([BINARY, "verify", "--data-dir", tmp_path], check=True, timeout=TIMEOUT_S)
    with start_cluster(tmp_path) as cluster, cluster.create_client("acme") as client:
        assert client.get("key").txid == txid
        wait_until(lambda: client.get_log_mode() == "fast", "the log is fast")


def test_unsuitable_buckets_are_refused_without_a_change(tmp_path):
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(start_cluster(tmp_path / "store"))
        client = stack.enter_context(cluster.create_client("acme"))
        first, second, third, slow, versioned = (
            stack.enter_context(start_bucket(cluster, tmp_path / str(index), profile))
            for index, profile in enumerate(["zonal"] * 3 + ["reference", "versioned"])
        )
        version = get_status(cluster)["settings_version"]
        for url, cause in [
            (f"{first}/logkv/other-root", "it is the bucket of http"),
            (first.replace("127.0.0.1", "localhost"), "another address"),
            ("s3://logkv/fast", "it is the bucket of the store"),
            (cluster.bucket_url.replace("127.0.0.1", "localhost"), "holds a store"),
            (f"{third}/absent", "NoSuchBucket"),
            (slow, "uploads took|have not succeeded"),
            (versioned, "keeps versions|uploads took|have not succeeded"),
            ("log-bucket", "is neither"),
        ]:
            with pytest.raises(logkv.InvalidArgumentError, match=cause):
                client.enable_fast_log([first, second, url])
        with pytest.raises(logkv.InvalidArgumentError, match="has 2 URLs; expected 3"):
            client.enable_fast_log([first, second])
        status = get_status(cluster)
        assert (status["settings_version"], status["fast_log_urls"]) == (version, [])
        assert not list(tmp_path.glob("[0-9]/**/identity*"))

        urls = [first, second, third]
        cluster.send_request("PUT", "/v1/fast-log", {"bucket_urls": urls})
        assert get_status(cluster)["fast_log_urls"] == urls
        (tmp_path / "other").mkdir()
        (tmp_path / "other/admin-token").write_text(cluster.admin_token)
        other = stack.enter_context(start_cluster(tmp_path / "other", "--compute-nodes=1"))
        with pytest.raises(urllib.error.HTTPError) as refusal:
            other.send_request("PUT", "/v1/fast-log", {"bucket_urls": urls})
        with refusal.value as response:
            assert "belongs to another store" in response.read().decode()
        cluster.send_request("DELETE", "/v1/fast-log")
        assert client.get_log_mode() == "standard"
