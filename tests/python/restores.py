"""Replaces the store behind an address with an earlier copy."""

import contextlib
import os
import shutil
import signal
import socket
import threading
from urllib.parse import urlsplit


class Relay:
    """An address that leads to the first node of `cluster`."""

    def __init__(self, listener):
        self.cluster = None
        self.url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        threading.Thread(target=self._accept_connections, args=(listener,), daemon=True).start()

    def _accept_connections(self, listener):
        while listener.fileno() >= 0:
            with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
                client = stack.enter_context(listener.accept()[0])
                node = socket.create_connection(("127.0.0.1", urlsplit(self.cluster.urls[0]).port))
                stack.pop_all()
                for pair in ((client, node), (node, client)):
                    threading.Thread(target=self._copy_bytes, args=pair, daemon=True).start()

    def convert_bytes(self, data):
        return data

    def _copy_bytes(self, source, destination):
        with source, contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                destination.sendall(self.convert_bytes(data))
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)


def clone_directory(cluster, tenant):
    """Writes a key, and returns a snapshot of the data directory."""
    cluster.run_command(tenant, "put", "key", "copied")
    directory, bucket_pid = cluster.path.parent, cluster.read_description()["bucket"]["pid"]
    ignore = shutil.ignore_patterns("cache", "cluster.json")
    os.kill(bucket_pid, signal.SIGSTOP)
    try:
        return shutil.copytree(directory, directory.with_name("clone"), ignore=ignore)
    finally:
        os.kill(bucket_pid, signal.SIGCONT)
