# W1: forked children of an `AsyncClient` received each other's responses

Status: fixed

- **Found by** an independent model test of the clients.
- **Symptom.** Workers that ran their parent's event loop sent the same pipeline IDs on one socket. A get returned another key's value, and a
  refused write was acknowledged.
- **Cause.** The router was found by event loop alone, and a child inherits the loop.
- **Fix.** Routers and streams belong to a loop and a process. That alone is not enough: the inherited loop still polls the parent's socket, and
  HTTP/2 has no sequence numbers, so a child that merely runs the loop could take a whole batch out of the parent's watch. The client now
  creates its own sockets, and a fork handler replaces each in the child by a disconnected one. Closing them instead would let the loop use a
  number that names another file, and unregistering them would change the epoll set that the parent shares.
- **Also.** A host name is resolved on a thread of its own for every loop, since the threads of an inherited pool do not exist in the child.
- **Test.** `test_children_on_an_inherited_event_loop_leave_the_parents_connection_alone`.
