"""Sessions that end after a time without use."""

import contextlib
import secrets

import logkv


def create_session(client: logkv.Client, data: bytes, idle_timeout_s: float) -> str:
    """Returns the ID of a new session."""
    session_id = secrets.token_urlsafe()
    client.put(f"sessions/{session_id}", data, ttl=idle_timeout_s)
    return session_id


def renew_session(client: logkv.Client, session_id: str, idle_timeout_s: float) -> bytes | None:
    """Restarts the session's timeout and returns its data, or returns `None` if it has ended."""
    entry = client.get(f"sessions/{session_id}")
    if entry is None:
        return None
    # The condition keeps a renewal from undoing a concurrent logout.
    with contextlib.suppress(logkv.ConditionFailedError):
        client.put(entry.key, entry.value, if_txid=entry.txid, ttl=idle_timeout_s)
    return entry.value


def end_session(client: logkv.Client, session_id: str) -> None:
    """Logs the session out."""
    client.delete(f"sessions/{session_id}")
