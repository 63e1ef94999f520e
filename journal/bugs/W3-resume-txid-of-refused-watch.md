# W3: `after=error.resume_txid` skipped changes

Status: fixed

- **Found by** an independent model test of the clients.
- **Symptom.** The documented loop continued a watch with an expired token. That attempt was refused before its first batch, and the next started at the latest txid.
- **Cause.** `resume_txid` was `None` until the first batch, and `after=None` means the latest txid.
- **Fix.** Until the first batch it is the caller's own `after`. Taking it from the request's txid would have left the same gap for a time.
- **Test.** `test_stream_that_is_refused_at_its_start_continues_from_its_start`.
