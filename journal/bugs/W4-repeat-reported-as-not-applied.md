# W4: the repeat of an undecided write was reported as not applied

Status: fixed

- **Found by** an independent model test of the clients.
- **Symptom.** During an outage, the documented repeat of a committed add raised `UnavailableError` or exited with 7. The next try debited twice.
- **Cause.** The clients considered only the attempts of the current call.
- **Fix.** With the caller's ID, `unavailable` and `throttled` become `outcome_unknown`, for writes and for admin changes. Errors of the token or
  the arguments stay as they are: as `outcome_unknown` they would advise a repeat that can never succeed.
- **Cost.** A program that always passes its own ID no longer sees "not applied" for an outage. The Rust error keeps `retry_after_ms`, by which `import` waits.
- **Tests.** `repeat_that_reaches_no_node_is_undecided`, `test_unsent_request_is_undecided_only_if_it_may_be_a_repeat`.
