"""Sends checked gets at a fixed rate through the Python client or HTTP, until SIGINT.

It prints the series that `logkv bench --json` has for gets. HTTP goes to one healthy node, which
forwards, and to the next one after a connection error, as a load balancer would.
"""

import argparse
import hashlib
import http.client
import itertools
import json
import os
import random
import signal
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from network import get_address

import logkv
from cluster import NODES, SPARE_NODES, ZONES, get_node_url, get_zone

TENANTS = [f"probe-{index}" for index in range(64)]
KEYS = [f"key-{index}" for index in range(400)]
GETS_PER_S = 300
HTTP_TIMEOUT_S = 4
# One node of each zone, which no scenario slows down, and its replacement.
HTTP_HOSTS = NODES[-len(ZONES) :] + SPARE_NODES[-len(ZONES) :]

Reader = Callable[[str, str], bytes | None]


def _create_value(tenant: str, key: str) -> bytes:
    return hashlib.shake_128(f"{tenant}/{key}".encode()).digest(1024)


def _create_clients() -> dict[str, logkv.Client]:
    urls, token = list(map(get_node_url, NODES)), os.environ["LOGKV_TOKEN"]
    client = logkv.Client(urls, token, tenant=TENANTS[0])
    return {tenant: client.with_tenant(tenant) for tenant in TENANTS}


def _create_python_reader() -> Reader:
    clients = _create_clients()
    return lambda tenant, key: entry.value if (entry := clients[tenant].get(key)) else None


def _create_http_reader() -> Reader:
    zone, state = os.environ["LOGKV_ZONE"], threading.local()
    headers = {"Authorization": f"Bearer {os.environ['LOGKV_TOKEN']}", "logkv-zone": zone}
    failure_times = {host: float(get_zone(host) != zone) for host in HTTP_HOSTS}

    def read_value(tenant: str, key: str) -> bytes:
        # The first pass may use connections that a restart has closed.
        for host in 2 * sorted(HTTP_HOSTS, key=failure_times.__getitem__):
            connection = vars(state).pop(str(host), None) or http.client.HTTPConnection(
                get_address(host), 7480, timeout=HTTP_TIMEOUT_S
            )
            try:
                connection.request("GET", f"/v1/tenants/{tenant}/keys/{key}", headers=headers)
                response = connection.getresponse()
                body = bytes(response.read())
            except (OSError, http.client.HTTPException):
                failure_times[host] = time.time()
                continue
            vars(state)[str(host)] = connection
            if response.status != http.HTTPStatus.OK:
                raise OSError(f"host {host} answered {response.status}: {body!r}")
            return body
        raise OSError(f"none of the hosts {HTTP_HOSTS} answered")

    return read_value


READERS = {"Python": _create_python_reader, "HTTP": _create_http_reader}


def _send_gets(read_value: Reader, start_time: float) -> None:
    end = threading.Event()
    signal.signal(signal.SIGINT, lambda *_: end.set())
    latencies_ms: list[list[float]] = []
    wrong_keys: list[str] = []

    def send_get(index: int) -> None:
        tenant, key = random.choice(TENANTS), random.choice(KEYS)
        try:
            if read_value(tenant, key) != _create_value(tenant, key):
                wrong_keys.append(f"{tenant}/{key}")
        except (logkv.LogkvError, OSError) as error:
            print(f"second {index // GETS_PER_S}: {error}", file=sys.stderr)
        else:
            latency_s = time.time() - start_time - index / GETS_PER_S
            latencies_ms[index // GETS_PER_S].append(1000 * latency_s)

    with ThreadPoolExecutor(GETS_PER_S) as executor:
        for index in itertools.count():
            if index % GETS_PER_S == 0:
                if end.is_set():
                    break
                latencies_ms.append([])
            time.sleep(max(0, start_time + index / GETS_PER_S - time.time()))
            executor.submit(send_get, index)
    series = {
        "p99_ms": [sorted(second or [0])[len(second) * 99 // 100] for second in latencies_ms],
        "success_count": [len(second) for second in latencies_ms],
        "failure_count": [GETS_PER_S - len(second) for second in latencies_ms],
    }
    report = {"series": {"get": series}, "violation_count": len(wrong_keys)}
    print(json.dumps({**report, "problems": []}))


def main() -> None:
    """Write the keys, or read them through one interface."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=["load", *READERS])
    parser.add_argument("--start-time", type=float, default=time.time())
    arguments = parser.parse_args()
    if arguments.mode == "load":
        with ThreadPoolExecutor() as executor:
            writes = [
                executor.submit(client.put_many, {key: _create_value(tenant, key) for key in KEYS})
                for tenant, client in _create_clients().items()
            ]
        for write in writes:
            write.result()
    else:
        _send_gets(READERS[arguments.mode](), arguments.start_time)


if __name__ == "__main__":
    main()
