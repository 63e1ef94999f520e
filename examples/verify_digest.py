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


def encode_sized(data: bytes) -> bytes:
    """Adds the length."""
    return len(data).to_bytes(4) + data


def encode_transaction(row: dict[str, Any]) -> bytes:
    """Returns what a row adds to the hash."""
    time_us = (datetime.fromisoformat(row["commit_time"]) - UNIX_EPOCH) // timedelta(microseconds=1)
    parts = [row["txid"].to_bytes(8), time_us.to_bytes(8), UUID(row["request_id"]).bytes]
    parts.append(encode_sized(row["writer"].encode()))
    for change in row["changes"]:
        value = change.get("value", "").encode() + base64.b64decode(change.get("value_base64", ""))
        kind = {"delete": b"\0", "put": b"\1"}[change["op"]]
        parts += [encode_sized(change["key"].encode()), kind, encode_sized(value)]
        parts.append(change.get("ttl_ms", 0).to_bytes(8))
    return b"".join(parts)


def verify_export(path: str, public_key: str) -> str:
    """Returns what the key has signed, or raises `InvalidSignature`."""
    chain, count = bytes(32), 0
    row: dict[str, Any] = {}
    with open(path, "rb") as file:
        for row in map(json.loads, filter(bytes.strip, file)):
            if "changes" in row:
                chain, count = hashlib.sha256(chain + encode_transaction(row)).digest(), count + 1
    if not (digest := row.get("export_end", {}).get("signed_digest")):
        raise SystemExit(f"the last line of {path} has no signed_digest")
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
