"""Hosts whose clocks omit a pause, as in a paused virtual machine."""

import signal
import struct
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

from hosts import Network, run_shell
from outcomes import check_promise, mark_known_issue
from store import start_store

OFFSETS_PATH = Path("clock-offsets").resolve()


def build_clock_library():
    """Returns the variables of a process for `suspend_process`."""
    library_path, source_path = Path("clock.so"), Path(__file__).with_name("stopped_clock.c")
    subprocess.run(["gcc", "-O2", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
    OFFSETS_PATH.write_bytes(bytes(16))
    return {"LD_PRELOAD": str(library_path.resolve()), "STOPPED_CLOCK_PATH": str(OFFSETS_PATH)}


@contextmanager
def suspend_process(process):
    process.child.send_signal(signal.SIGSTOP)
    time.sleep(0.3)
    start_ns = time.monotonic_ns()
    yield
    with OFFSETS_PATH.open("r+b") as file:
        file.write(struct.pack("qq", *[time.monotonic_ns() - start_ns] * 2))
    process.child.send_signal(signal.SIGCONT)


@mark_known_issue("N3C6")
def test_node_whose_clocks_stood_still_serves_no_deleted_tenant():
    """The node resumes in a partition, and no clock shows that its lease has ended."""
    store, other_node = start_store("--shards=1", profile="instant", network=Network())
    node = store.add_node(**build_clock_library())
    token, txid = node.create_token("acme"), node.write_values("acme", {"key": "secret"})
    time.sleep(4)
    assert node.open_connection(token).get_key("acme", "key", f"?as_of={txid}")[0] == 200
    for peer in (store.bucket, *store.sequencers, other_node):
        for source, target in ((peer.host, node.host), (node.host, peer.host)):
            run_shell(f"ip route add blackhole {target.ip_address}", source.command_prefix)
    with suspend_process(node):
        other_node.request_json("DELETE", "/v1/tenants/acme", {"destroy_history": True})
        time.sleep(25)
    status, _ = node.open_connection(token).get_key("acme", "key", f"?as_of={txid}")
    check_promise(status != 200, "a token read its tenant's value 25 s after the deletion")
