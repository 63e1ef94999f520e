"""Two name servers on the test's own loopback, which resolve every name to 127.0.0.1."""

import socket
import subprocess
from pathlib import Path

from store import start_thread

ADDRESSES = ("127.0.0.53", "127.0.0.54")
TYPE_A = b"\0\1"
# A pointer to the question's name, type A, class IN, a time to live of 30 s, and the address.
ANSWER = b"\xc0\x0c\0\1\0\1\0\0\0\x1e\0\4" + socket.inet_aton("127.0.0.1")


class NameServer:
    """Discards the queries unless `is_up`."""

    def __init__(self, address):
        self.is_up, self.socket = True, socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind((address, 53))
        start_thread(self.answer_queries)

    def answer_queries(self):
        while True:
            query, peer = self.socket.recvfrom(512)
            question = query[12 : query.index(0, 12) + 5]
            answer = ANSWER if question[-4:-2] == TYPE_A else b""
            header = query[:2] + b"\x81\x80\0\1\0" + bytes([bool(answer)]) + bytes(4)
            if self.is_up:
                self.socket.sendto(header + question + answer, peer)


def start_name_servers():
    """Returns the servers in the order in which glibc asks them, in the test's mount namespace."""
    Path("resolv.conf").write_text("".join(f"nameserver {address}\n" for address in ADDRESSES))
    Path("nsswitch.conf").write_text("hosts: files dns\n")
    for name in ("resolv.conf", "nsswitch.conf"):
        subprocess.run(["mount", "--bind", name, f"/etc/{name}"], check=True)
    return [NameServer(address) for address in ADDRESSES]
