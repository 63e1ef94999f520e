"""`logkv backup --follow` under faults of its destination."""

import time
from pathlib import Path

from outcomes import check_promise, mark_known_issue
from proxies import TcpProxy
from store import start_store, wait_until

FAULT_DURATION_S = 8


class ManifestCorruptingLink(TcpProxy):
    """From the first PUT of a manifest, flips one bit of each that a GET returns, for 8 s."""

    def __init__(self, target_port):
        self.manifest_sockets, self.fault_start_time = set(), None
        super().__init__(target_port)

    def read_chunks(self, source, is_request):
        for data in super().read_chunks(source, is_request):
            request_line = data.partition(b"\r\n")[0]
            if is_request and b".manifest HTTP/1.1" in request_line:
                if request_line.startswith(b"PUT "):
                    self.fault_start_time = self.fault_start_time or time.monotonic()
                elif request_line.startswith(b"GET ") and self.fault_start_time:
                    self.manifest_sockets.add(source)
            yield data

    def forward_bytes(self, data, destination, is_request):
        if destination in self.manifest_sockets and not data.endswith(b"\r\n\r\n"):
            self.manifest_sockets.remove(destination)
            if time.monotonic() < self.fault_start_time + FAULT_DURATION_S:
                data = data[:-1] + bytes([data[-1] ^ 4])
        destination.sendall(data)


@mark_known_issue("HG125")
def test_follower_survives_corrupt_reads_of_a_manifest_in_its_destination():
    store, node = start_store("--shards=1", profile="instant", root="source")
    node.write_values("acme", {"key": "indexed"})
    node.wait_for_empty_tail()
    store.run_command("backup", "s3://logkv/standby")
    link = ManifestCorruptingLink(store.bucket.port)
    arguments = ["backup", "s3://logkv/standby", "--follow", "--deletion-delay=4s"]
    follower = store.start_command(*arguments, LOGKV_DESTINATION_AWS_ENDPOINT_URL=link.url)

    def write_and_check_fault():
        node.write_values("acme", {"key": "value"})
        return link.fault_start_time is not None

    assert wait_until(write_and_check_fault, 90), "the follower has stored no manifest"
    has_exited = wait_until(lambda: follower.poll() is not None, FAULT_DURATION_S + 20)
    last_line = Path("command.log").read_text().splitlines()[-1]
    assert not has_exited or "of another store" in last_line, last_line
    check_promise(not has_exited, f"the follower has exited: {last_line}")
