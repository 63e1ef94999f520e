"""The authorities that a client trusts, and the remedy for each mismatch of TLS settings."""

import contextlib
import functools
import ssl
from pathlib import Path

_PLAINTEXT_PEER_REASONS = ("WRONG_VERSION_NUMBER", "RECORD_LAYER_FAILURE")


class TrustStore:
    """The authorities in the PEM file `path`, or without it those of the system."""

    def __init__(self, path: Path | None) -> None:
        self._path = path
        self._context = _load_context(path) if path else None

    def load_context(self) -> ssl.SSLContext:
        """Reads the file again. While it is missing or invalid, its last valid content applies."""
        if self._path:
            with contextlib.suppress(OSError, ValueError):
                self._context = _load_context(self._path)
        return self._context or _create_context(None)


def _load_context(path: Path) -> ssl.SSLContext:
    # OpenSSL takes only ASCII, which a byte order mark or a comment need not be.
    pem = path.read_text("ascii", errors="ignore")
    try:
        return _create_context(pem)
    except (ssl.SSLError, ValueError) as error:
        raise ValueError(f"ca_certificate {path} has no valid PEM certificate: {error}") from None


@functools.lru_cache(maxsize=16)
def _create_context(pem: str | None) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.set_alpn_protocols(["h2"])
    if pem is None:
        context.load_default_certs()
    else:
        context.load_verify_locations(cadata=pem)
        # As in the cluster, each certificate of the file is trusted, also without its root.
        context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
    return context


def describe_tls_mismatch(error: Exception) -> str | None:
    """Returns the cause and the remedy, if `error` is a handshake that no retry can complete."""
    if isinstance(error, ssl.SSLCertVerificationError):
        return (
            f"its certificate is refused: {error.verify_message}; "
            "check the host name and the CA certificate (ca_certificate=)"
        )
    if isinstance(error, ssl.SSLError) and error.reason in _PLAINTEXT_PEER_REASONS:
        return "it does not use TLS; use an http:// endpoint"
    return None
