"""Compares exported transactions with the store's, and the state that they build with its state.

Usage: logkv export --history --output history.jsonl
       python examples/audit_export.py history.jsonl
with LOGKV_ENDPOINT, LOGKV_TOKEN and LOGKV_TENANT set. If the tenant is older than the retention,
first name a snapshot export: python examples/audit_export.py snapshot.jsonl history.jsonl

Several histories are named oldest first, and must leave out no transaction between them.

It holds the files in memory. `logkv audit` compares one file of any size.
"""

import base64
import json
import sys
from collections.abc import Iterable
from datetime import datetime
from itertools import zip_longest
from typing import Any
from uuid import UUID

import logkv


def decode_change(change: dict[str, Any]) -> logkv.Change:
    """Converts a put, a delete or a snapshot's row."""
    if change.get("op") == "delete":
        return logkv.Change(change["key"], None)
    ttl = change["ttl_ms"] / 1000 if "ttl_ms" in change else None
    if "value" in change:
        return logkv.Change(change["key"], change["value"].encode(), ttl)
    return logkv.Change(change["key"], base64.b64decode(change["value_base64"]), ttl)


def decode_transaction(row: dict[str, Any]) -> logkv.Transaction:
    """Converts a history's row."""
    commit_time, request_id = datetime.fromisoformat(row["commit_time"]), UUID(row["request_id"])
    changes = [decode_change(change) for change in row["changes"]]
    return logkv.Transaction(row["txid"], commit_time, request_id, row["writer"], changes)


def compare_entries(
    entries: dict[str, logkv.Entry], stored: Iterable[logkv.Entry]
) -> list[tuple[object, object]]:
    """Returns the exported and the stored entry of each key in which they differ."""
    actual = {entry.key: entry for entry in stored}
    pairs = ((entries.get(key), actual.get(key)) for key in sorted(entries | actual))
    return [pair for pair in pairs if pair[0] != pair[1]]


def audit_files(client: logkv.Client, paths: list[str]) -> int:
    """Prints each file's first differing transaction and each differing key. Returns the count."""
    entries: dict[str, logkv.Entry] = {}
    mismatches: list[tuple[object, object]] = []
    # The files so far cover `prefix` through `txid`, inclusive.
    prefix = ""
    txid: int | None = None
    for path in paths:
        with open(path, "rb") as file:
            rows = [json.loads(line) for line in file if line.strip()] or [{}]
        start, through_txid = rows[0].get("export", {}), rows[-1].get("through_txid")
        if txid is not None and (start.get("prefix", "") != prefix or (through_txid or 0) < txid):
            raise SystemExit(f"{path} is no complete history of {prefix!r} that reaches {txid}")
        prefix = start.get("prefix", "")
        exported = [decode_transaction(row) for row in rows if "changes" in row]
        if through_txid is not None:
            after_txid = start.get("after_txid")
            if txid is not None:
                # This includes the transactions between the previous file and this one.
                after_txid = min(txid, exported[0].txid - 1) if exported else txid
            stored = client.history(prefix, after=after_txid, through=through_txid)
            mismatches += [pair for pair in zip_longest(exported, stored) if pair[0] != pair[1]][:1]
        elif exported or path == paths[-1]:
            raise SystemExit(f"{path} does not end with through_txid; expected a complete history")
        for row in rows:
            for change in map(decode_change, [row] if "key" in row else row.get("changes", [])):
                if change.value is None:
                    entries.pop(change.key, None)
                else:
                    entries[change.key] = logkv.Entry(change.key, change.value, row["txid"])
        txid = start.get("as_of_txid", through_txid)
        if "as_of_txid" in start:
            mismatches += compare_entries(entries, client.scan(prefix, as_of=txid))
    actual = list(client.scan(prefix, as_of=txid))
    mismatches += compare_entries(entries, actual)
    for exported_item, stored_item in mismatches:
        print(f"mismatch: the export has {exported_item}; the store has {stored_item}")
    print(f"txid {txid}: {len(actual)} keys, {len(mismatches)} mismatches")
    return len(mismatches)


if __name__ == "__main__":
    if len(sys.argv) < 2:
        raise SystemExit(__doc__)
    with logkv.Client() as client:
        sys.exit(1 if audit_files(client, sys.argv[1:]) else 0)
