"""A lock that expires, with a fencing token that survives renewal.

A holder can be paused past its lease without noticing. So it sends its token with each request to
the protected resource, which refuses a token below the highest that it has seen. To protect a write
to logkv itself, pass `conditions={lock.key: lock.version}`.
"""

import contextlib
from dataclasses import dataclass

import logkv


@dataclass
class Lock:
    """`fencing_token` is the txid of the acquisition, and `version` that of the last renewal."""

    key: str
    ttl_s: float
    fencing_token: int
    version: int


def acquire_lock(client: logkv.Client, key: str, ttl_s: float) -> Lock:
    """Waits until the lock is free, and takes it."""
    with client.watch(key=key) as watch:
        while True:
            with contextlib.suppress(logkv.ConditionFailedError):
                txid = client.put(key, b"", if_txid=0, ttl=ttl_s).txid
                return Lock(key, ttl_s, fencing_token=txid, version=txid)
            next(event for event in watch if event.changes[0].value is None)


def renew_lock(client: logkv.Client, lock: Lock) -> None:
    """Restarts the lease. Raises `ConditionFailedError` if the lock was lost."""
    commit = client.put(lock.key, str(lock.fencing_token), if_txid=lock.version, ttl=lock.ttl_s)
    lock.version = commit.txid


def release_lock(client: logkv.Client, lock: Lock) -> None:
    """Frees the lock. Raises `ConditionFailedError` if it was lost."""
    client.delete(lock.key, if_txid=lock.version)
