"""Seals that take effect after their slots have expired."""

import signal
import socket
import subprocess
import time

from outcomes import check_promise, mark_known_issue
from proxies import HoldingLink
from store import ADMIN_TOKEN, FIXTURE_DIRECTORY, StandInStore, get_binary, run_cli, wait_until

SEAL = b"LKSEAL1"


def put_key(node):
    """The command line follows the fixture's commit clock, which may be ahead of this host's."""
    return run_cli(node.url, "put", "--direct", "key", "value")


@mark_known_issue("N3C7")
def test_late_seals_stop_no_paused_node_in_format_2():
    """The holder commits in the slots of a paused claimant's seals, which arrive after expiry."""
    store = StandInStore("instant", initial_objects=FIXTURE_DIRECTORY / "format-2/bucket")
    holder_link = HoldingLink(store.bucket.port)
    claimant_link = HoldingLink(store.bucket.port, b"content-length: %d\r\n" % len(SEAL))
    holder = store.add_sequencer(AWS_ENDPOINT_URL=holder_link.url)
    node, other_node = store.add_nodes(2)
    command = [get_binary(), "retention", "2s", "--destroy-history", f"--endpoint={node.url}"]
    subprocess.run(command, env={"LOGKV_TOKEN": ADMIN_TOKEN}, check=True)
    claimant = store.add_standby(AWS_ENDPOINT_URL=claimant_link.url)
    time.sleep(2)
    epoch = max(int(path.stem) for path in store.objects_directory.glob("epochs/*"))
    holder_link.marker = b"epochs/%010d" % (epoch + 1)
    holder.child.send_signal(signal.SIGSTOP)
    assert wait_until(lambda: claimant_link.requests, 20, 0.01), "the standby has sent no seal"
    claimant.child.send_signal(signal.SIGSTOP)
    holder.child.send_signal(signal.SIGCONT)
    for _ in range(2):
        put_key(node).check_returncode()
    time.sleep(0.3)
    node.child.send_signal(signal.SIGSTOP)
    holder_link.is_released.set()

    def has_deleted_segments():
        put_key(other_node)
        paths = store.objects_directory.glob("log/*/*.object")
        slots = [(int(path.parent.name), int(path.stem), path) for path in paths]
        segments = [slot[:2] for slot in slots if slot[2].exists() and slot[2].stat().st_size > 7]
        return min(segments, default=(0, 0)) > (epoch + 2, 0)

    assert wait_until(has_deleted_segments, 150), "the retention has not deleted the segments"
    claimant.stop_process()
    for request in claimant_link.requests:
        with socket.create_connection(("127.0.0.1", store.bucket.port)) as connection:
            connection.sendall(request.removesuffix(SEAL) + SEAL)
            connection.recv(4096)
    holder.stop_process()
    holder.start_process()
    put_key(other_node).check_returncode()
    node.child.send_signal(signal.SIGCONT)
    time.sleep(8)
    status, body = node.open_connection().get_key("acme", "key")
    assert status == 200 or b"no longer holds" in body, node.log_path.read_text()[-1000:]
    check_promise(status == 200, f"the resumed node answers {status} {body}")
