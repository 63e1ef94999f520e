"""Keeps a forked child apart from its parent's connections.

A child inherits its parent's event loops, with their sockets and tasks. If it ran one, it would
read the parent's responses. So each inherited socket is disconnected in the child, and whatever
owns a connection is found by the key of its process.
"""

import os
import socket
import sys
import weakref
from typing import Any, TypeAlias

ProcessKey: TypeAlias = tuple[int, int]

_fork_depth = 0
"""A process ID alone does not identify a process, because a child may get that of an ancestor."""
_sockets: weakref.WeakSet[socket.socket] = weakref.WeakSet()


def get_process_key() -> ProcessKey:
    """Returns a value that differs from that of every ancestor of this process."""
    return os.getpid(), _fork_depth


def create_socket(family: socket.AddressFamily) -> socket.socket:
    """Returns a non-blocking TCP socket that no forked child can use."""
    stream_socket = socket.socket(family, socket.SOCK_STREAM, socket.IPPROTO_TCP)
    _sockets.add(stream_socket)
    stream_socket.setblocking(False)
    return stream_socket


def _disconnect_inherited_sockets() -> None:
    """Replaces each descriptor, since its event loop may still use the number of a closed one."""
    global _fork_depth
    _fork_depth += 1
    if descriptors := [each.fileno() for each in _sockets if each.fileno() >= 0]:
        disconnected, peer = socket.socketpair()
        peer.close()
        with disconnected:
            for descriptor in descriptors:
                os.dup2(disconnected.fileno(), descriptor, inheritable=False)
    _sockets.clear()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_disconnect_inherited_sockets)


def get_unpatched_function(module_name: str, function_name: str) -> Any:
    """Returns the standard library's function, also if gevent has replaced it."""
    if monkey := sys.modules.get("gevent.monkey"):
        return monkey.get_original(module_name, function_name)
    return getattr(sys.modules[module_name], function_name)
