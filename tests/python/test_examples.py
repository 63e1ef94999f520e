"""Runs the programs in examples/."""

import subprocess
import sys

from cluster import REPOSITORY, TIMEOUT_S, run_process


def get_command(name, *arguments):
    return [sys.executable, REPOSITORY / "examples" / name, *arguments]


def run_example(cluster, tenant, *arguments):
    options = {"env": cluster.get_environment(tenant), "text": True, "timeout": TIMEOUT_S}
    return subprocess.run(get_command(*arguments), stdout=subprocess.PIPE, **options)


def test_live_cache_follows_puts_and_deletes(cluster, client):
    client.transact({"a/1": "12", "b/1": "ignored"})
    options = {"env": cluster.get_environment(client.tenant), "text": True}
    with run_process(
        get_command("live_cache.py", "a/"), stdout=subprocess.PIPE, **options
    ) as cache:
        assert cache.stdout.readline().endswith(": 1 keys, 2 bytes\n")
        txid = client.put("a/2", "345").txid
        assert cache.stdout.readline() == f"txid {txid}: 2 keys, 5 bytes\n"
        txid = client.delete("a/1").txid
        assert cache.stdout.readline() == f"txid {txid}: 1 keys, 3 bytes\n"


def test_dashboard_counts_the_changes_since_a_time(cluster, client):
    old = client.transact({"a/1": "1", "a/2": "1", "a/3": "1", "b/1": "1"})
    client.transact({"a/1": "2", "a/4": "1", "a/5": "1"}, ["b/1"])
    for arguments, expected in (
        ([old.commit_time.isoformat()], ["'a' 3 2 1 0 5", "'b' 1 0 0 1 0"]),
        ([], ["'a' 0 5 0 0 5"]),
    ):
        result = run_example(cluster, client.tenant, "daily_dashboard.py", *arguments)
        assert [" ".join(line.split()) for line in result.stdout.splitlines()[1:]] == expected


def test_audit_accepts_an_export_and_detects_an_edited_one(cluster, client, tmp_path):
    snapshot, recent, history = (tmp_path / name for name in ("snapshot", "recent", "history"))
    first_txid = str(client.transact({"a": "original", "b": b"\xff", "c": ""}).txid)
    client.put("c", "overwritten")
    client.delete("c")
    cluster.run_command(client.tenant, "export", "--as-of", first_txid, "--output", snapshot)
    cluster.run_command(client.tenant, "export", "--after", first_txid, "--output", recent)
    cluster.run_command(client.tenant, "export", "--history", "--output", history)
    client.put("d", "later")
    for paths in ([history], [snapshot, recent]):
        result = run_example(cluster, client.tenant, "audit_export.py", *paths)
        assert result.returncode == 0
        assert result.stdout.endswith(": 2 keys, 0 mismatches\n")
    text = history.read_text()
    overwritten_line = text.splitlines(keepends=True)[1]
    for old, new, expected_count in (
        ("original", "edited", 2),
        ("overwritten", "edited", 1),
        (overwritten_line, "", 1),
        ('"writer":"', '"writer":"edited', 1),
    ):
        history.write_text(text.replace(old, new))
        result = run_example(cluster, client.tenant, "audit_export.py", history)
        assert (result.returncode, result.stdout.count("mismatch: ")) == (1, expected_count)
    history.write_text(history.read_text().splitlines()[0])
    result = run_example(cluster, client.tenant, "audit_export.py", history)
    assert (result.returncode, result.stdout) == (1, "")


def test_audit_compares_every_transaction_between_its_files(cluster, client, tmp_path):
    txids = [str(client.put("key", value).txid) for value in ("first", "second", "third")]
    for name, options in {
        "snapshot-0": ["--as-of", txids[0]],
        "through-0": ["--history", "--through", txids[0]],
        "through-1": ["--history", "--through", txids[1]],
        "after-0": ["--after", txids[0]],
        "after-1": ["--after", txids[1]],
        "prefixed": ["--after", txids[0], "--prefix", "k"],
    }.items():
        cluster.run_command(client.tenant, "export", *options, "--output", tmp_path / name)
    (tmp_path / "edited").write_text((tmp_path / "snapshot-0").read_text().replace("first", "x"))
    for names, expected_code, expected_text in (
        (["through-0", "after-1"], 1, ", 1 mismatches"),
        (["snapshot-0", "after-1"], 1, ", 1 mismatches"),
        (["edited", "after-0"], 1, ", 1 mismatches"),
        (["through-0", "after-0"], 0, ", 0 mismatches"),
        (["through-1", "after-0"], 0, ", 0 mismatches"),
        (["after-1", "through-0"], 1, ""),
        (["through-0", "prefixed"], 1, ""),
    ):
        paths = [tmp_path / name for name in names]
        result = run_example(cluster, client.tenant, "audit_export.py", *paths)
        assert result.returncode == expected_code, names
        assert result.stdout.rpartition(" keys")[2].strip() == expected_text, names


def test_audit_compares_the_time_to_live(cluster, client, tmp_path):
    history = tmp_path / "history"
    client.transact({"text": "value", "binary": b"\xff"}, ttl=3600.001)
    cluster.run_command(client.tenant, "export", "--history", "--output", history)
    assert run_example(cluster, client.tenant, "audit_export.py", history).returncode == 0
    history.write_text(history.read_text().replace('"ttl_ms":3600001', '"ttl_ms":3600002'))
    result = run_example(cluster, client.tenant, "audit_export.py", history)
    assert (result.returncode, result.stdout.count("mismatch: ")) == (1, 1)
