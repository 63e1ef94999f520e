"""The settings of a client, checked once."""

import ipaddress
import os
import re
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from urllib.parse import urlsplit

from logkv._position import PositionTracker
from logkv._tls import TrustStore

_DEFAULT_PORTS = {"http": 80, "https": 443}


@dataclass(frozen=True)
class Config:
    endpoints: list[str]
    """Canonical URLs. Invariant: not empty."""
    token: str = field(repr=False)
    timeout: float
    trust_store: TrustStore
    is_direct: bool
    zone: str
    """Canonical, or empty for none."""
    position: PositionTracker = field(default_factory=PositionTracker, repr=False)


def load_config(
    endpoint: str | Sequence[str] | None,
    token: str | None,
    timeout: float,
    ca_certificate: str | os.PathLike[str] | None,
    is_direct: bool,
    zone: str | None,
) -> Config:
    """Checks the arguments, and takes those that are `None` from environment variables."""
    endpoint = require_setting("endpoint") if endpoint is None else endpoint
    urls = endpoint.split(",") if isinstance(endpoint, str) else endpoint
    if not urls:
        raise ValueError("endpoint is empty; expected at least 1 URL")
    token = (require_setting("token") if token is None else token).strip()
    if not (token and token.isascii() and token.isprintable()):
        raise ValueError("token is empty or has a character that is not printable ASCII")
    if not timeout > 0:
        raise ValueError(f"timeout is {timeout}; expected a positive number of seconds")
    ca_certificate = ca_certificate or os.environ.get("LOGKV_CA_CERTIFICATE")
    trust_store = TrustStore(Path(ca_certificate).absolute() if ca_certificate else None)
    endpoints = list(dict.fromkeys(map(parse_endpoint, urls)))
    zone = _parse_zone(os.environ.get("LOGKV_ZONE", "") if zone is None else zone)
    return Config(endpoints, token, timeout, trust_store, is_direct, zone)


def _parse_zone(text: str) -> str:
    if not re.fullmatch(r"[A-Za-z0-9_.-]{0,63}", text.strip()):
        raise ValueError(
            f"zone is {text!r}; expected at most 63 ASCII letters, digits, '-', '_' and '.'"
        )
    return text.strip().lower()


def require_setting(name: str) -> str:
    variable = f"LOGKV_{name.upper()}"
    if value := os.environ.get(variable, "").strip():
        return value
    raise ValueError(f"{name} is not set; pass {name}= or set {variable}")


def parse_endpoint(url: str) -> str:
    """Returns `scheme://host:port`, which is equal for all spellings of one endpoint."""
    text = url.strip().lower()
    message = f"endpoint {url!r} is not http://host:port or https://host:port"
    try:
        parts = urlsplit(text if "://" in text else f"http://{text}")
        default_port = _DEFAULT_PORTS[parts.scheme]
        port = default_port if parts.port is None else parts.port
    except (KeyError, ValueError):
        raise ValueError(message) from None
    if not parts.hostname or parts.path.strip("/") or parts.query or "@" in parts.netloc:
        raise ValueError(message)
    # For another host, guessing `http` would send the token over the network in plain text.
    if "://" not in text and not _is_loopback_host(parts.hostname):
        raise ValueError(message)
    host = f"[{parts.hostname}]" if ":" in parts.hostname else parts.hostname
    return f"{parts.scheme}://{host}:{port}"


def _is_loopback_host(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
