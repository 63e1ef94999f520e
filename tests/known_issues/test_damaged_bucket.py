"""Objects that something other than logkv has deleted, replaced or added."""

import time

import boto3

from outcomes import check_promise, mark_known_issue
from store import ADMIN_TOKEN, hash_tenant, run_cli, start_minio_store, start_store, wait_until


def restart_without_segment(store, marker):
    """Kills every process, deletes the segment that contains `marker`, and starts them again."""
    processes = [store.bucket, *store.sequencers, *store.nodes]
    for process in reversed(processes):
        process.stop_process()
    [path] = [
        each for each in store.objects_directory.glob("log/*/*") if marker in each.read_bytes()
    ]
    path.unlink()
    for process in processes:
        process.start_process()


@mark_known_issue("L19")
def test_loss_of_newest_segment_is_reported():
    """No other object shows that the segment existed."""
    store, node = start_store(profile="instant")
    node.write_values("acme", {"key": "acknowledged"})
    restart_without_segment(store, b"acknowledged")
    wait_until(node.is_ready, 30)
    status, _ = node.open_connection().get_key("acme", "key")
    check_promise(status != 404, "an acknowledged key is not found, and nothing reports damage")


@mark_known_issue("P6")
def test_status_check_exits_with_9_for_damaged_log():
    store, node = start_store("--shards=1", profile="instant")
    for index in range(20):
        node.write_values("acme", {"key": f"value-{index:02}"})
    restart_without_segment(store, b"value-10")
    time.sleep(10)
    result = run_cli(node.url, "status", "--check")
    assert result.returncode in (7, 9), f"exit code {result.returncode}: {result.stderr}"
    check_promise(result.returncode == 9, f"exit code {result.returncode}: {result.stderr!r}")


@mark_known_issue("Lead")
def test_store_on_minio_starts_beside_object_named_epochs():
    """MinIO lists nothing under `epochs/` while the object `epochs` exists."""
    store, port = start_minio_store()
    sequencer, node = store.add_sequencer(), store.add_node()
    node.write_values("acme", {"key": "value"})
    sequencer.stop_process()
    client = boto3.client(
        "s3",
        endpoint_url=f"http://127.0.0.1:{port}",
        region_name="us-east-1",
        aws_access_key_id="logkv",
        aws_secret_access_key=ADMIN_TOKEN,
    )
    client.put_object(Bucket="logkv", Key="epochs", Body=b"")
    sequencer.start_process()
    check_promise(node.wait_for_write(40), "no write succeeded for 40 s after the restart")


@mark_known_issue("NO2")
def test_manifest_with_bytes_of_another_shard_is_refused():
    """A manifest holds neither its name nor its shard, and both shards have one watermark."""
    store, node = start_store("--shards=2", "--retention=1d", profile="instant")
    tenants = {hash_tenant(name) >> 63: name for name in "abcdefgh"}.values()
    txid = max(node.write_values(tenant, {"key": "value"}) for tenant in tenants)

    def list_manifests():
        return list(store.objects_directory.glob("index/*/*manifest*"))

    def is_indexed():
        watermarks = [shard["watermark_txid"] for shard in node.get_status()["shards"]]
        return watermarks == [txid, txid] and len(list_manifests()) == 2

    assert wait_until(is_indexed, 60), node.get_status()
    node.stop_process()
    source_path, destination_path = list_manifests()
    destination_path.write_bytes(source_path.read_bytes())
    node.start_process()
    wait_until(node.is_ready, 20)
    statuses = [node.open_connection().get_key(tenant, "key")[0] for tenant in tenants]
    check_promise(404 not in statuses, f"gets of acknowledged keys returned {statuses}")
