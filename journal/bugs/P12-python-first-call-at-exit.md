# P12: on Python 3.12.1, a first call from `atexit` raised

Status: fixed

This file covers the Python client's part of P12.

- **Found by** an independent model test of the Python client.
- **Cause.** Python 3.12.0 to 3.12.2 start no thread once `__main__` has ended. The first blocking call starts the client's thread, and
  each connection to a host name starts one for the resolver.
- **Fix.** If the thread cannot start at that point, the callers take turns to run the event loop, and resolve names on it.
- **Second fix.** The call still failed on 3.12.1 under gevent with a host name, because gevent's `getaddrinfo` needs a thread, and inside a running event loop, which kept
  the client's from running. The client now resolves with the original function, and unsets the caller's loop during its turn.
- **Rejected.** Starting the thread with the `Client` misses a client that the handler creates, and a forked child.
- **Test.** `test_first_call_succeeds_at_exit_if_no_thread_can_start` and `test_first_call_at_exit_succeeds_without_threads_in_any_context`, which imitate the refusal on any version.
