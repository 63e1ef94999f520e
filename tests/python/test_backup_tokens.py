"""The original's tokens on a copy by `logkv backup`."""

import subprocess

import pytest

import logkv
from cluster import BINARY, TIMEOUT_S, start_cluster


def test_backup_accepts_the_issuer_that_its_refusal_names(tmp_path, tenant, monkeypatch):
    with start_cluster(tmp_path / "original") as cluster:
        token = cluster.create_token(tenant, "write")
        with cluster.create_client(tenant, token=token) as client:
            client.put("key", "value")
    command = [BINARY, "backup", tmp_path / "copy", "--data-dir", tmp_path / "original"]
    subprocess.run(command, check=True, timeout=TIMEOUT_S)
    with (
        start_cluster(tmp_path / "copy") as cluster,
        cluster.create_client(tenant, token=token) as client,
        pytest.raises(logkv.UnauthenticatedError, match="another copy") as refusal,
    ):
        client.get("key")
    (tmp_path / "copy/cluster.json").unlink()  # `start_cluster` waits until it exists.
    monkeypatch.setenv("LOGKV_ACCEPTED_TOKEN_ISSUERS", str(refusal.value).rpartition("=")[2])
    with (
        start_cluster(tmp_path / "copy") as cluster,
        cluster.create_client(tenant, token=token) as client,
    ):
        assert client.get("key").value == b"value"
