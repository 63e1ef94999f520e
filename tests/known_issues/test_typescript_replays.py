"""The TypeScript client behind a router whose one queue drops packets when it is full."""

import os
import subprocess
import time
from pathlib import Path

from hosts import Network, run_shell
from outcomes import check_promise, mark_known_issue
from store import REPOSITORY, start_store

TRANSACTION_COUNT = 5
DEEP_QUEUE_BYTES = 500_000
# The count with a queue of 32 KiB, in which no answer waits for a second.
EXPECTED_CONNECTION_COUNT = 3


def count_opened_connections(host):
    lines = Path(f"/proc/{host.namespace.pid}/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    return int(values[names.index("ActiveOpens")])


def check_replay(queue_bytes, *flags):
    """Replays transactions of 1 MB at 1 Mbit/s."""
    is_built = (REPOSITORY / "clients/typescript/dist/index.js").exists()
    assert is_built, "the TypeScript client is not built: run scripts/setup-typescript"
    network = Network()
    _, node = start_store(profile="instant", network=network)
    for index in range(TRANSACTION_COUNT):
        node.write_values("acme", {f"key/{index}": os.urandom(500_000).hex()})
    host, token = network.add_host(), node.create_token("acme")
    run_shell(
        f"""ip link set eth0 gso_max_size 1500
        ip route add {host.ip_address} dev eth0 congctl cubic""",
        node.host.command_prefix,
    )
    run_shell(f"tc qdisc add dev host{host.index} root tbf rate 1mbit burst 8k limit {queue_bytes}")
    program, start_time = Path(__file__).with_name("replay.mjs"), time.monotonic()
    output = subprocess.check_output(
        [*host.command_prefix, "node", program, node.url, token, *flags]
    )
    assert int(output) == TRANSACTION_COUNT, f"the replay had {int(output)} transactions"
    connection_count = count_opened_connections(host)
    check_promise(
        connection_count <= EXPECTED_CONNECTION_COUNT,
        f"the replay took {time.monotonic() - start_time:.0f} s on {connection_count} connections",
    )


@mark_known_issue("HG113")
def test_replay_beside_gets_keeps_its_connection():
    check_replay(DEEP_QUEUE_BYTES, "--gets")


@mark_known_issue("HG113")
def test_replay_with_lost_packets_keeps_its_connection():
    check_replay(DEEP_QUEUE_BYTES)
