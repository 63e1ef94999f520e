# R2K5: thousands of Python watches overloaded their own client

Status: fixed

- **Found by** an independent test of the clients' fixes.
- **Symptom.** With `is_direct` or a proxy, 3,000 watches failed to open, and took 49 s or more to resume after a node's restart.
- **Cause.** Each call without a response was repeated every 2 s. The delay was the client's own event loop, and each repeat added to it.
- **Fix.** A call waits 2 s for each 200 unanswered calls of its connection before it is repeated.
- **Cost.** Thousands of new calls leave a silent node behind a proxy that much later, and some may reach their timeout first.
- **Test.** `test_many_slow_calls_are_not_repeated_at_once` in `tests/python/test_client_proxies.py`.
