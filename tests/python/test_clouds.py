"""Stores and backups on the stand-in's profile `google`, and on Azurite."""

import contextlib
import shutil

import pytest

from clouds import AzureRegion, GoogleRegion
from cluster import wait_until
from regions import SECRET, Region, pause_processes

for_each_cloud = pytest.mark.parametrize("region_class", [GoogleRegion, AzureRegion])


@pytest.fixture
def stack():
    with contextlib.ExitStack() as stack:
        yield stack


def list_history(client):
    return [transaction.txid for transaction in client.history()]


@for_each_cloud
def test_store_fences_a_paused_sequencer_and_restarts_from_its_bucket(
    stack, tmp_path, region_class
):
    region = region_class(stack, tmp_path / "store")
    region.start_cluster()
    client = region.create_client(timeout=60)
    values = {"empty": b"", "small": b"1", "large": bytes(range(256)) * 4096}
    txids = [client.put(key, value).txid for key, value in values.items()]
    epoch = region.send_request("GET", "/v1/status")["epoch"]
    region.start_sequencer()
    with pause_processes(region.servers[0]):
        txids.append(client.put("during", b"2").txid)
    txids.append(client.put("after", b"3").txid)
    assert region.send_request("GET", "/v1/status")["epoch"] > epoch

    region.kill_cluster()
    shutil.rmtree(tmp_path / "store-cache")
    region.start_cluster()
    actual = {item.key: item.value for item in client.scan()}
    assert actual == values | {"during": b"2", "after": b"3"}
    assert list_history(client) == txids
    assert region.list_problems() == []


@for_each_cloud
def test_expired_segments_are_deleted(stack, tmp_path, region_class):
    region = region_class(stack, tmp_path / "store")
    region.start_cluster()
    client = region.create_client(timeout=60)
    client.put("kept", b"1")
    segments = region.list_objects("log")
    assert segments
    region.send_request("PUT", "/v1/retention", {"retention_ms": 5000, "destroy_history": True})

    def has_deleted_segments():
        client.put("other", b"2")
        return not segments & region.list_objects("log")

    wait_until(has_deleted_segments, "the first segments are deleted", timeout_s=120)
    assert client.get("kept").value == b"1"


@pytest.mark.parametrize(
    ("source_class", "copy_class"),
    [(Region, AzureRegion), (AzureRegion, GoogleRegion), (GoogleRegion, Region)],
)
def test_store_moves_to_another_cloud(stack, tmp_path, source_class, copy_class):
    source, copy = source_class(stack, tmp_path / "source"), copy_class(stack, tmp_path / "copy")
    source.start_cluster()
    client = source.create_client(timeout=60)
    txids = [client.put("copied", b"1").txid]
    assert dict(source.copy_to(copy, "--incremental"))["txid"] >= txids[0]
    txids.append(client.put("promoted", b"2").txid)
    assert dict(source.promote_copy(copy))["is_source_fenced"]
    copy.start_cluster()
    client = copy.create_client(timeout=60)
    txids.append(client.put("later", b"3").txid)
    assert list_history(client) == txids
    assert copy.list_problems() == []


@for_each_cloud
def test_mistakes_are_named(stack, tmp_path, region_class):
    region = region_class(stack, tmp_path / "store")
    region.start_cluster()
    message = region.run_command("verify", "--bucket-url", region.bucket_url.replace("kv", "vk"))
    assert "NoSuchBucket" in message or "ContainerNotFound" in message
    arguments = ["--endpoint", region.url, "--token", SECRET]
    urls = [f"s3://zone-{index}" for index in range(3)]
    assert "needs a store on S3" in region.run_command("fast-log", "enable", *urls, *arguments)
    [name] = [name for name in region.variables if name.endswith("_ALLOW_HTTP")]
    del region.variables[name]
    assert name in region.run_command("verify", "--bucket-url", region.bucket_url)
