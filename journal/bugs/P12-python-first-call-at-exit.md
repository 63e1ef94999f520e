# P12: on Python 3.12.1, a first call from `atexit` raised

Status: fixed

This file covers the Python client's part of P12.

- **Found by** an independent model test of the Python client.
- **Cause.** Python 3.12.0 to 3.12.2 start no thread once `__main__` has ended. The first blocking call starts the client's thread, and
  each connection to a host name starts one for the resolver.
- **Fix.** If the thread cannot start at that point, the callers take turns to run the event loop, and resolve names on it.
- **Rejected.** Starting the thread with the `Client` misses a client that the handler creates, and a forked child.
- **Test.** `test_first_call_succeeds_at_exit_if_no_thread_can_start`, which imitates the refusal on any version.
