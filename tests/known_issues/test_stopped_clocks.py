"""Hosts whose clocks omit a pause, as in a paused virtual machine."""

import shutil
import signal
import struct
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

from hosts import Network, run_shell
from outcomes import check_promise, mark_known_issue
from store import StandInStore, start_store, wait_until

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


def sleep_until_fraction(fraction_s):
    """Sleeps until the wall clock is `fraction_s` past a whole second."""
    time.sleep((fraction_s - time.time()) % 1)


def measure_key_lifetime(network, ttl_s, stop_duration_s, restart_fraction_s):
    """Returns the seconds from the start of a put with `ttl_s` to the first 404 for its key.

    The sequencer's clocks stop for `stop_duration_s`. It then commits the put and is killed.
    """
    store = StandInStore(profile="instant", network=network)
    sequencer = store.add_sequencer("--shards=1", **build_clock_library())
    node, standby = store.add_node(), store.add_standby()
    node.write_values("acme", {"other": "value"})
    time.sleep(3)  # The log records the origin of the standby's monotonic clock.
    standby.stop_process()
    with suspend_process(sequencer):
        time.sleep(stop_duration_s)
    node.write_values("acme", {"other": "value"})
    sleep_until_fraction(0.85)
    start_time, connection = time.monotonic(), node.open_connection()
    node.request_json("PUT", f"/v1/tenants/acme/keys/lock?ttl_ms={ttl_s * 1000}", b"value")
    sequencer.stop_process()
    sleep_until_fraction(restart_fraction_s)
    standby.start_process()
    has_expired = wait_until(lambda: connection.get_key("acme", "lock")[0] == 404, 60, 0.01)
    assert has_expired, "the key has not expired"
    lifetime_s = time.monotonic() - start_time
    for process in (standby, node, store.bucket):
        process.stop_process()
    shutil.rmtree(store.objects_directory.parent)
    return lifetime_s


@mark_known_issue("WA35")
def test_key_does_not_expire_early_after_sequencer_clocks_stood_still():
    """The error depends on when in a second the successor claims its epoch."""
    network, ttl_s = Network(), 8
    for restart_fraction_s in (0, 0.25, 0.5, 0.75):
        lifetime_s = measure_key_lifetime(network, ttl_s, 1, restart_fraction_s)
        check_promise(
            lifetime_s >= ttl_s, f"a key with a TTL of {ttl_s} s expired after {lifetime_s:.2f} s"
        )
