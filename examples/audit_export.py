"""Rebuilds a tenant's state from its exported history, and compares it with the store.

Usage: logkv export --history --output history.jsonl
       python examples/audit_export.py history.jsonl
with LOGKV_ENDPOINT, LOGKV_TOKEN and LOGKV_TENANT set. If the tenant is older than the retention,
first name a snapshot export: python examples/audit_export.py snapshot.jsonl history.jsonl
"""

import base64
import json
import sys
from typing import Any

import logkv


def rebuild_state(paths: list[str]) -> tuple[dict[str, logkv.Entry], int]:
    """Applies the exported rows in order, and returns the entries and their txid."""
    entries: dict[str, logkv.Entry] = {}
    for path in paths:
        through_txid = None
        with open(path, "rb") as file:
            for row in map(json.loads, filter(bytes.strip, file)):
                through_txid = row.get("through_txid")
                # A snapshot's row has the fields of one put.
                for change in [row] if "key" in row else row.get("changes", []):
                    key = change["key"]
                    if change.get("op") == "delete":
                        entries.pop(key, None)
                    else:
                        entries[key] = logkv.Entry(key, decode_value(change), row["txid"])
    if through_txid is None:
        raise SystemExit(f"{path} does not end with through_txid; expected a complete history")
    return entries, through_txid


def decode_value(change: dict[str, Any]) -> bytes:
    """Returns the bytes of `value` or `value_base64`."""
    if "value" in change:
        return str(change["value"]).encode()
    return base64.b64decode(change["value_base64"])


if __name__ == "__main__":
    if len(sys.argv) < 2:
        raise SystemExit(__doc__)
    expected, txid = rebuild_state(sys.argv[1:])
    with logkv.Client() as client:
        actual = {entry.key: entry for entry in client.scan(as_of=txid)}
    keys = [key for key in sorted(expected | actual) if expected.get(key) != actual.get(key)]
    for key in keys:
        print(f"mismatch: the export has {expected.get(key)}; the store has {actual.get(key)}")
    print(f"txid {txid}: {len(actual)} keys, {len(keys)} mismatches")
    sys.exit(1 if keys else 0)
