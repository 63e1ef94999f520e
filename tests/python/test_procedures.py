"""The backup and erasure procedures of docs/backups.md and docs/operations.md."""

import contextlib
import os
import shutil

from cluster import start_cluster, wait_until


def test_copy_of_a_stopped_store_keeps_history_txids_and_tokens(tmp_path, tenant):
    with start_cluster(tmp_path / "original") as cluster:
        token = cluster.create_token(tenant, "write")
        with cluster.create_client(tenant, token=token) as client:
            client.put_many({str(index): "value" for index in range(100)})
            client.delete("0")
            expected = list(client.history())
    shutil.copytree(tmp_path / "original/bucket", tmp_path / "copy/bucket")
    shutil.copy(tmp_path / "original/cluster-secret", tmp_path / "copy")
    with (
        start_cluster(tmp_path / "copy") as cluster,
        cluster.create_client(tenant, token=token) as client,
    ):
        assert list(client.history()) == expected
        assert client.put("later", "value").txid > expected[-1].txid


def find_files_containing(directory, content):
    paths = []
    for parent, _, names in os.walk(directory):
        for path in (os.path.join(parent, name) for name in names):
            with contextlib.suppress(FileNotFoundError), open(path, "rb") as file:
                if content in file.read():
                    paths.append(path)
    return paths


def test_deleted_value_leaves_the_bucket_and_the_caches_after_the_retention(tmp_path, tenant):
    secret = os.urandom(64)  # Incompressible, so that it is stored as it is.
    with (
        start_cluster(tmp_path, "--retention", "2s") as cluster,
        cluster.create_client(tenant) as client,
    ):
        client.transact({"erased": secret, "kept": "value"})
        snapshots = tmp_path / "bucket/objects/snapshots"
        wait_until(lambda: find_files_containing(snapshots, secret), "a snapshot has the value")
        client.delete("erased")
        wait_until(
            lambda: not find_files_containing(tmp_path, secret),
            "no file has the value",
            timeout_s=2 + 100,  # The bound of docs/tenants.md for this retention.
        )
        assert client.get("kept").value == b"value"
