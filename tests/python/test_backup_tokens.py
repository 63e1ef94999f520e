"""The original's tokens on a copy by `logkv backup`."""

import shutil
import subprocess

import pytest

import logkv
from cluster import BINARY, TIMEOUT_S, start_cluster


def test_backup_accepts_tokens_of_its_original_only_with_its_cluster_secret(tmp_path, tenant):
    with start_cluster(tmp_path / "original") as cluster:
        token = cluster.create_token(tenant, "write")
        with cluster.create_client(tenant, token=token) as client:
            client.put("key", "value")
    command = [BINARY, "backup", tmp_path / "copy", "--data-dir", tmp_path / "original"]
    subprocess.run(command, check=True, timeout=TIMEOUT_S)
    with (
        start_cluster(tmp_path / "copy") as cluster,
        cluster.create_client(tenant, token=token) as client,
        pytest.raises(logkv.UnauthenticatedError, match="not valid for this store"),
    ):
        client.get("key")
    (tmp_path / "copy/cluster.json").unlink()  # `start_cluster` waits until it exists.
    shutil.copy(tmp_path / "original/cluster-secret", tmp_path / "copy")
    with (
        start_cluster(tmp_path / "copy") as cluster,
        cluster.create_client(tenant, token=token) as client,
    ):
        assert client.get("key").value == b"value"


def test_descriptor_from_backup_repairs_live_store(tmp_path, tenant):
    with start_cluster(tmp_path / "original") as cluster:
        token = cluster.create_token(tenant, "write")
    command = [BINARY, "backup", tmp_path / "copy", "--data-dir", tmp_path / "original"]
    subprocess.run(command, check=True, timeout=TIMEOUT_S)
    shutil.copy(tmp_path / "copy/bucket/objects/store.object", tmp_path / "original/bucket/objects")
    (tmp_path / "original/cluster.json").unlink()  # `start_cluster` waits until it exists.
    with (
        start_cluster(tmp_path / "original") as cluster,
        cluster.create_client(tenant, token=token) as client,
    ):
        client.put("key", "value")
        assert client.get("key").value == b"value"
