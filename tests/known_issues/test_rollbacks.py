"""Servers of different releases."""

import socket
import time

from outcomes import check_promise, mark_known_issue
from store import start_store, start_thread, wait_until

# The lengths of a frame, then a nonce and a proof of zeros, and protocol version 2.
PROTOCOL_2_REPLY = (34).to_bytes(8, "little") + bytes(33) + b"\x02"


def refuse_handshakes(listener):
    connections = []
    while True:
        connections.append(listener.accept()[0])
        connections[-1].sendall(PROTOCOL_2_REPLY)


@mark_known_issue("N3O6")
def test_running_node_is_unready_while_sequencer_of_another_release_refuses_it():
    """Nothing commits, so the bucket does not show that the node is behind."""
    store, node = start_store("--shards=1", profile="instant")
    node.write_values("acme", {"key": "value"})
    time.sleep(3)
    store.sequencers[0].stop_process()
    start_thread(refuse_handshakes, socket.create_server(("127.0.0.1", store.sequencers[0].port)))

    def is_refused():
        metrics = node.open_connection().send_request("GET", "/metrics")[1]
        return b'logkv_problems{kind="protocol_version"} 1' in metrics

    assert wait_until(is_refused, 30), "the node reports no other protocol version"
    assert node.open_connection().get_key("acme", "key")[0] == 503
    check_promise(wait_until(lambda: not node.is_ready(), 10), "the refused node stays ready")
