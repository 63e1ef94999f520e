"""Checks an exported history against its signed digest, with no code of logkv and no store.

Usage: python examples/verify_digest.py history.jsonl PUBLIC_KEY

It needs the package cryptography. docs/digests.md specifies the encodings.
"""

import base64
import hashlib
import json
import sys
from datetime import UTC, datetime, timedelta
from typing import Any
from uuid import UUID

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

UNIX_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
CHANGE_FORMS = [("delete", set()), ("put", {"value"}), ("put", {"value_base64"})]


def encode_sized(data: bytes) -> bytes:
    """Adds the length."""
    return len(data).to_bytes(4) + data


def create_object(fields: list[tuple[str, Any]]) -> dict[str, Any]:
    """Refuses a repeated name, of which another reader may take the unsigned value."""
    if len(dict(fields)) < len(fields):
        raise ValueError(f"an object repeats a name among {[name for name, _ in fields]}")
    return dict(fields)


def encode_transaction(row: dict[str, Any]) -> bytes:
    """Returns what a row adds to the hash. Refuses a field that the hash would omit."""
    if row.keys() != {"txid", "commit_time", "request_id", "writer", "changes"}:
        raise ValueError(f"a row has the fields {list(row)}; expected those of a transaction")
    time_us = (datetime.fromisoformat(row["commit_time"]) - UNIX_EPOCH) // timedelta(microseconds=1)
    parts = [row["txid"].to_bytes(8), time_us.to_bytes(8), UUID(row["request_id"]).bytes]
    parts.append(encode_sized(row["writer"].encode()))
    for change in row["changes"]:
        if (change["op"], change.keys() - {"op", "key", "ttl_ms"}) not in CHANGE_FORMS:
            raise ValueError(f"a change of txid {row['txid']} has the fields {list(change)}")
        value = change.get("value", "").encode() + base64.b64decode(change.get("value_base64", ""))
        kind = {"delete": b"\0", "put": b"\1"}[change["op"]]
        parts += [encode_sized(change["key"].encode()), kind, encode_sized(value)]
        parts.append(change.get("ttl_ms", 0).to_bytes(8))
    return b"".join(parts)


def verify_export(path: str, public_key: str) -> str:
    """Returns what the key has signed, or raises `InvalidSignature`."""
    chain, count = bytes(32), 0
    with open(path, "rb") as file:
        lines = filter(bytes.strip, file)
        rows = (json.loads(line, object_pairs_hook=create_object) for line in lines)
        row: dict[str, Any] = next(rows, {})
        start = row.pop("export")
        for next_row in rows:
            chain, count = hashlib.sha256(chain + encode_transaction(row)).digest(), count + 1
            row = next_row
    digest = row.pop("export_end")["signed_digest"]
    signed = {name: digest[name] for name in ("tenant", "prefix", "after_txid", "through_txid")}
    if start != signed or row != {"through_txid": digest["through_txid"]}:
        raise ValueError(f"the export starts with {start} and ends with {row}; expected {signed}")
    names = (encode_sized(digest[name].encode()) for name in ("tenant", "prefix"))
    numbers = (each.to_bytes(8) for each in (digest["after_txid"], digest["through_txid"], count))
    statement = b"".join([b"logkv-digest-1", *names, *numbers, chain])
    key = Ed25519PublicKey.from_public_bytes(bytes.fromhex(public_key))
    key.verify(bytes.fromhex(digest["signature"]), statement)
    return (
        f"{count} transactions of tenant {digest['tenant']} with prefix {digest['prefix']!r}, "
        f"after txid {digest['after_txid']} through txid {digest['through_txid']}"
    )


if __name__ == "__main__":
    if len(sys.argv) != 3:
        raise SystemExit(__doc__)
    try:
        print("signed:", verify_export(*sys.argv[1:]))
    except InvalidSignature:
        raise SystemExit("the key has not signed these transactions") from None
    except (KeyError, ValueError, OSError) as error:
        raise SystemExit(f"cannot verify {sys.argv[1]}: {type(error).__name__}: {error}") from None
