"""Signed digests, through Python, HTTP and the command line, and their independent verifier."""

import dataclasses
import json
import os
import resource
import subprocess
import sys

import pytest

import logkv
from cluster import BINARY, REPOSITORY, TIMEOUT_S, start_cluster, wait_until
from logkv._pages import generate_change_pages
from logkv._streams import open_stream
from logkv.v1 import logkv_pb2 as v1


def run_audit(path, *options):
    """Runs without an endpoint, a token or a cluster file."""
    command = [BINARY, "audit", path, *options]
    return subprocess.run(command, cwd=path.parent, capture_output=True, text=True)


def run_verifier(path, key):
    command = [sys.executable, REPOSITORY / "examples/verify_digest.py", path, key]
    return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)


def export_history(cluster, client, path, *options):
    cluster.run_command(client.tenant, "export", "--history", "--output", path, *options)
    return json.loads(path.read_text().splitlines()[-1])["export_end"]["signed_digest"]


def write_history(client):
    client.transact({"a/text": "é\n", "a/binary": b"\xff", "b/empty": ""}, ttl=3600)
    client.add("a/count", 5)
    return client.delete("a/text").txid


@pytest.mark.parametrize(("prefix", "count"), [("", 3), ("b/", 1), ("none/", 0)])
def test_every_node_and_interface_signs_the_same_digest(cluster, client, tmp_path, prefix, count):
    txid, path = write_history(client), tmp_path / "history.jsonl"
    digest = dataclasses.asdict(client.digest(prefix, through=txid))
    assert (digest["transaction_count"], digest["through_txid"]) == (count, txid)
    for url in cluster.urls:
        query = f"/v1/tenants/{client.tenant}/digest?prefix={prefix}&through={txid}"
        assert json.loads(cluster.send_request("GET", query, url=url)) == digest
    options = ["--through", str(txid), *(["--prefix", prefix] if prefix else [])]
    assert json.loads(cluster.run_command(client.tenant, "digest", "--json", *options)) == digest
    assert export_history(cluster, client, path, *options) == digest
    [key] = client.list_public_keys()
    assert cluster.run_command(client.tenant, "public-keys").decode() == f"{key.public_key}\n"
    listing = json.loads(cluster.send_request("GET", "/v1/public-keys"))
    assert listing == {"keys": [{"key_id": digest["key_id"], "public_key": key.public_key}]}
    client.delete_tenant(destroy_history=True)
    assert json.loads(run_audit(path, "--public-key", key.public_key, "--json").stdout) == digest
    assert run_verifier(path, key.public_key).stdout.startswith(f"signed: {count} transactions")


def test_both_verifiers_detect_every_edit(cluster, client, tmp_path):
    path, key = tmp_path / "history.jsonl", client.list_public_keys()[0].public_key
    write_history(client)
    digest = export_history(cluster, client, path)
    text = path.read_text()
    lines = text.splitlines(keepends=True)
    for edited in (
        text.replace('"value":"5"', '"value":"6"'),
        text.replace('"key":"a/count"', '"key":"a/other"'),
        text.replace('"op":"delete","key":"a/text"', '"op":"put","key":"a/text","value":""'),
        text.replace('"ttl_ms":3600000', '"ttl_ms":3600001', 1),
        text.replace('"writer":"admin"', '"writer":"other"', 1),
        text.replace('"writer":', '"note":"unsigned","writer":', 1),
        text.replace(client.tenant, "other", 1),
        text.replace('"commit_time":"2', '"commit_time":"3', 1),
        text.replace(client.tenant, "other"),
        text.replace(f'"after_txid":{digest["after_txid"]}', '"after_txid":1'),
        "".join([lines[0], lines[2], lines[1], lines[3]]),
        "".join([lines[0], lines[1], lines[3]]),
        "".join([lines[0], lines[1], *lines[1:]]),
        "".join(lines[:3]),
    ):
        assert edited != text
        path.write_text(edited)
        assert run_audit(path, "--public-key", key).returncode == 1, edited
        assert run_verifier(path, key).returncode == 1, edited
    for edited in (
        text.replace('"value":"5"', '"value":"","value_base64":"NQ=="'),
        text.replace('"value":"5"', '"value":"6","value":"5"'),
        "".join([lines[0], '{"key":"a/added","value":"1","txid":1}\n', *lines[1:]]),
    ):
        path.write_text(edited)
        assert run_audit(path, "--public-key", key).returncode in (1, 2), edited
        result = run_verifier(path, key)
        assert (result.returncode, "Traceback" in result.stderr) == (1, False), edited
    path.write_text(text.replace('"writer":', '"note":"unsigned","writer":', 1))
    assert "line 1 is not an exported transaction" in run_audit(path, "--public-key", key).stderr
    path.write_bytes(b"\xef\xbb\xbf" + text.replace("\n", "\r\n\r\n").encode())
    assert run_audit(path, "--public-key", f"{'0' * 64},{key.upper()}").returncode == 0
    for options, code, message in (
        (["--public-key", "0" * 64], 1, f"key_id {digest['key_id']}"),
        (["--public-key", "xyz"], 2, "64 hexadecimal digits"),
        (["--public-key", key, "--tenant", "other"], 1, 'expected "other"'),
        (["--public-key", key, "--digest", "absent.json"], 1, "absent.json"),
    ):
        result = run_audit(path, *options)
        assert (result.returncode, message in result.stderr) == (code, True), result.stderr


def test_kept_digest_accepts_only_its_own_range(cluster, client, tmp_path):
    path, kept_path = tmp_path / "history.jsonl", tmp_path / "digest.json"
    options = ["--public-key", client.list_public_keys()[0].public_key, "--digest", kept_path]
    txid = str(write_history(client))
    kept_path.write_bytes(cluster.run_command(client.tenant, "digest", "--json", "--through", txid))
    export_history(cluster, client, path, "--through", txid)
    assert run_audit(path, *options).returncode == 0
    kept_text = json.dumps(json.loads(kept_path.read_text()), indent=2)
    for text in ("", "{}", kept_text * 2):
        kept_path.write_text(text)
        assert f"--digest {kept_path} is not" in run_audit(path, *options).stderr
    kept_path.write_text(kept_text, encoding="utf-16")
    assert run_audit(path, *options).returncode == 0
    export_history(cluster, client, path, "--through", str(int(txid) - 1))
    assert "but the digest is of" in run_audit(path, *options).stderr


def test_resumed_export_has_the_digest_of_its_whole_range(cluster, client, tmp_path):
    path = tmp_path / "history.jsonl"
    commits = client.put_many({f"key-{index}": "x" * 200_000 for index in range(10)})
    options = ["--through", str(max(commit.txid for commit in commits.values()))]
    subprocess.run(
        [BINARY, "export", "--history", "--output", path, *options],
        env=cluster.get_environment(client.tenant),
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, 1 << 20)),
    )
    assert (tmp_path / "history.jsonl.resume").exists()
    assert export_history(cluster, client, path, *options)["transaction_count"] == 10
    assert run_audit(path, "--public-key", client.list_public_keys()[0].public_key).returncode == 0


def test_node_continues_only_a_digest_that_it_would_have_signed(cluster, client):
    first_txid, txid = client.put("a", "1").txid, client.put("b", "2").txid
    previous = dataclasses.asdict(client.digest(through=first_txid))

    def continue_digest(after=first_txid, **edits):
        request = v1.HistoryRequest(
            tenant=client.tenant,
            after={"txid": after},
            through={"txid": txid},
            digest={"previous": previous | edits},
        )

        async def read_pages():
            pages = generate_change_pages(client._client._router, request, after)
            return [item async for item in await open_stream(pages)]

        logkv._background_loop.run_coroutine(read_pages, TIMEOUT_S)
        return request.digest.previous.signature

    assert continue_digest() == client.digest(through=txid).signature
    with pytest.raises(logkv.InvalidArgumentError, match="signature is not valid"):
        continue_digest(sha256="0" * 64)
    with pytest.raises(logkv.InvalidArgumentError, match="previous digest ends at"):
        continue_digest(after=txid)


def test_digest_needs_the_token_of_a_replay(cluster, client):
    write_history(client)
    token = cluster.create_token(client.tenant, "read", "a/")
    with cluster.create_client(client.tenant, token=token) as reader:
        assert reader.digest("a/").key_id == reader.list_public_keys()[0].key_id
        for denied in (reader.digest, lambda: reader.with_tenant("other").digest("a/")):
            with pytest.raises(logkv.PermissionDeniedError):
                denied()


def test_rotation_keeps_the_old_key_listed(tmp_path, monkeypatch):
    old_secret, new_secret, path = "o" * 32, "n" * 32, tmp_path / "history.jsonl"

    def start_with_secrets(*secrets):
        monkeypatch.setitem(os.environ, "LOGKV_CLUSTER_SECRETS", ",".join(secrets))
        (tmp_path / "cluster/cluster.json").unlink(missing_ok=True)
        return start_cluster(tmp_path / "cluster")

    with start_with_secrets(old_secret) as cluster, cluster.create_client("acme") as client:
        txid = write_history(client)
        old_digest = export_history(cluster, client, path)
    with (
        start_with_secrets(new_secret, old_secret) as cluster,
        cluster.create_client("acme") as client,
    ):
        wait_until(lambda: client.digest().through_txid > txid, "the keys are recorded")
    with start_with_secrets(new_secret) as cluster, cluster.create_client("acme") as client:
        (new_key, old_key), new_digest = client.list_public_keys(), client.digest()
        assert {each.tenant for each in client.changes(through="-0s")} == {"acme"}
    assert (new_digest.key_id, new_digest.sha256) == (new_key.key_id, old_digest["sha256"])
    assert run_audit(path, "--public-key", old_key.public_key).returncode == 0
    assert run_audit(path, "--public-key", new_key.public_key).returncode == 1
