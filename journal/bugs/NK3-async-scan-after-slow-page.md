# NK3: an `AsyncClient` scan failed after a slow page

Status: fixed

- **Found by** an independent model test of the clients.
- **Symptom.** With 20 ms of synchronous work for each entry, a scan of a healthy node raised `UnavailableError`.
- **Cause.** The timeout of the page that is read ahead ran while the caller blocked the event loop, and expired before the response was read.
- **Fix.** If the caller has kept a page for over half of the timeout, a transient failure of the read-ahead is followed by a new read.
  That also covers an outage that has ended while the caller was busy. `diff` and `list_prefixes` share the code.
- **Cost.** In a lasting outage, such a caller waits for up to 1.5 timeouts.
- **Test.** `test_scan_continues_after_the_caller_blocks_the_loop_for_the_timeout`.
