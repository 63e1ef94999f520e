"""The fast log's commands, on real processes."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import urllib.error
from concurrent.futures import ThreadPoolExecutor
from itertools import count, takewhile
from pathlib import Path
from threading import Event

import pytest

import logkv
from cluster import BINARY, TIMEOUT_S, run_process, send_request, start_cluster, wait_until


def get_status(cluster):
    return json.loads(cluster.send_request("GET", "/v1/status"))


def list_log_bucket_urls(cluster):
    return [bucket["url"] for bucket in cluster.read_description()["log_buckets"]]


def kill_cluster(cluster):
    """Kills `logkv up`, and with it every process, before a sequencer can end its epoch."""
    description = cluster.read_description()
    pids = [each["pid"] for role in ["sequencers", "log_buckets"] for each in description[role]]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    pids.append(description["bucket"]["pid"])
    supervisor_pid = int(read_process_fields(pids[0])[1])
    os.kill(supervisor_pid, signal.SIGSTOP)
    for pid in [*pids, supervisor_pid]:
        os.kill(pid, signal.SIGKILL)
    wait_until(lambda: all(read_process_fields(pid)[0] == "Z" for pid in pids), "all have exited")
    cluster.path.unlink()


def read_process_fields(pid):
    """Returns the process's state and its parent's ID. An absent process counts as a zombie."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return ["Z"]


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


@pytest.mark.parametrize("root", ["", "/root"])
def test_values_leave_the_zonal_buckets(tmp_path, root):
    value = b"a value that only the segments have"

    def has_zonal_value():
        for path in tmp_path.glob("log-bucket-*/objects/**/*.object"):
            with contextlib.suppress(FileNotFoundError):
                if value in path.read_bytes():
                    return True
        return False

    def set_faults(*faults):
        for url in list_log_bucket_urls(cluster):
            send_request("PUT", f"{url}/_control/faults", cluster.admin_token, list(faults))

    def write_zonal_value():
        set_faults({"method": "DELETE", "action": "fail"})
        wait_until(lambda: client.put("key", value) and has_zonal_value(), "a bucket has the value")

    with start_cluster(tmp_path, "--fast-log") as cluster, cluster.create_client("acme") as client:
        client.enable_fast_log([f"s3://log-bucket-{index}{root}" for index in range(3)])
        write_zonal_value()
        set_faults()
        wait_until(lambda: not has_zonal_value(), "the holder has deleted its segments")
        write_zonal_value()
        client.disable_fast_log()
        set_faults()
        wait_until(lambda: not has_zonal_value(), "the ended epoch's segments are deleted")


def test_killed_cluster_is_verified_and_restarts_on_other_ports(tmp_path):
    with start_cluster(tmp_path, "--fast-log") as cluster, cluster.create_client("acme") as client:
        wait_until(lambda: client.get_log_mode() == "fast", "the log is fast")
        txid = client.put("key", "value").txid
        kill_cluster(cluster)
    subprocess.run([BINARY, "verify", "--data-dir", tmp_path], check=True, timeout=TIMEOUT_S)
    with start_cluster(tmp_path) as cluster, cluster.create_client("acme") as client:
        assert client.get("key").txid == txid
        wait_until(lambda: client.get_log_mode() == "fast", "the log is fast")


def abandon_log(directory):
    command = [BINARY, "abandon-fast-log", "--discard-unpacked-writes", "--json"]
    command += ["--data-dir", directory]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    return result.stdout + result.stderr


def run_sequencer_until(directory, message):
    command = [BINARY, "up", "--data-dir", directory, "--port=0", "--threads=2", "--sequencers=1"]
    with run_process(command, stdout=subprocess.DEVNULL):
        log_path = directory / "logs/sequencer-0.log"
        wait_until(lambda: message in log_path.read_text(), f"the sequencer logs {message!r}")


def test_log_is_abandoned_at_a_missing_pack_although_the_zonal_buckets_are_intact(tmp_path):
    def list_packs():
        return sorted(tmp_path.glob("bucket/objects/packs/*/*"))

    def has_zonal_segments(pack):
        last_slot = pack.name.partition("-")[0]
        return any(tmp_path.glob(f"log-bucket-*/objects/{pack.parent.name}-*/{last_slot}.object"))

    with start_cluster(tmp_path, "--fast-log") as cluster, cluster.create_client("acme") as client:
        wait_until(lambda: client.get_log_mode() == "fast", "the log is fast")
        # A copy has no manifest or checkpoint beyond its missing pack.
        faults = [
            {"method": "PUT", "prefix": prefix, "action": "fail"}
            for prefix in ["index/", "checkpoints/state/"]
        ]
        send_request("PUT", f"{cluster.bucket_url}/_control/faults", cluster.admin_token, faults)
        txids, pack_count = [], len(list_packs())
        while len(list_packs()) < pack_count + 5:
            txids.append(client.put(str(len(txids)), "").txid)
        pack = list_packs()[-2]
        wait_until(lambda: not has_zonal_segments(pack), "the pack's segments are deleted")
        kill_cluster(cluster)
    pack.unlink()
    run_sequencer_until(tmp_path, "no pack and no zonal bucket has it")
    last_txid = json.loads(abandon_log(tmp_path))["last_txid"]
    with start_cluster(tmp_path) as cluster, cluster.create_client("acme") as client:
        kept_txids = [txid for txid in txids if txid <= last_txid]
        assert 0 < len(kept_txids) < len(txids)
        assert sorted(entry.txid for entry in client.scan()) == kept_txids


def test_log_is_abandoned_only_if_no_sequencer_can_recover_it(tmp_path):
    def count_objects(prefix):
        return sum(path.is_file() for path in (tmp_path / "bucket").glob(f"**/{prefix}/**/*"))

    with start_cluster(tmp_path, "--fast-log") as cluster, cluster.create_client("acme") as client:
        wait_until(lambda: client.get_log_mode() == "fast", "the log is fast")
        txids = [client.put("0", "").txid]
        pack_count = count_objects("packs")
        while count_objects("packs") < pack_count + 3:
            txids.append(client.put(str(len(txids)), "").txid)
        kill_cluster(cluster)
    assert "two zonal buckets are intact" in abandon_log(tmp_path)
    for name in ["log-bucket-0", "log-bucket-1"]:
        shutil.rmtree(tmp_path / name)
    assert "no sequencer has tried" in abandon_log(tmp_path)
    run_sequencer_until(tmp_path, "until two zonal")
    last_txid = json.loads(abandon_log(tmp_path))["last_txid"]
    assert "has ended" in abandon_log(tmp_path)
    with start_cluster(tmp_path) as cluster, cluster.create_client("acme") as client:
        kept_txids = [txid for txid in txids if txid <= last_txid]
        assert kept_txids
        assert sorted(entry.txid for entry in client.scan()) == kept_txids
        assert client.put("key", "").txid > txids[-1]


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
            (first.replace("127.0.0.1", "localhost") + "/logkv/other-root", "another address"),
            ("s3://logkv/fast", "it is the bucket of the store"),
            (cluster.bucket_url.replace("127.0.0.1", "localhost"), "holds a store"),
            (f"{third}/absent", "NoSuchBucket"),
            (slow, "uploads took|have not succeeded"),
            (versioned, "keeps versions|uploads took|have not succeeded"),
            ("log-bucket", "is neither"),
        ]:
            with pytest.raises(logkv.InvalidArgumentError, match=cause):
                client.enable_fast_log([first, second, url])
        for faults in [[{"action": "unreachable"}], [{"action": "fail", "method": "LIST"}]]:
            send_request("PUT", f"{third}/_control/faults", cluster.admin_token, faults)
            with pytest.raises(logkv.InvalidArgumentError, match=f"cannot use {third} "):
                client.enable_fast_log([first, second, third])
        send_request("PUT", f"{third}/_control/faults", cluster.admin_token, [])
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
