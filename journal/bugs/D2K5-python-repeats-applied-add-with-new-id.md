# D2K5: the Python client could send an applied add again under a new request ID

Status: fixed

- **Found by** an independent model test of the clients, by reading. A test with a scripted proxy confirmed it; it was not shown on a real proxy.
- **Symptom.** If a proxy repeats an add whose result is gone, the node answers `request_id_expired` with the add's txid ([P8](P8-repeated-add-after-deletion.md)). The client then added again.
- **Cause.** It took every `request_id_expired` for its own ID as a sign of a wrong clock. The Rust client had the exception.
- **Fix.** With a txid, the error is raised.
- **Test.** `test_add_that_the_proxy_has_repeated_is_not_sent_with_a_new_id`.
