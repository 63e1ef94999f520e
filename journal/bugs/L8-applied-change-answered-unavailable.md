# L8: a change that was answered `unavailable` was applied

Status: fixed

- **Found by** independent tests of the operator's tools and of recorded histories.
- **Symptom.** With slow uploads or a killed sequencer, a retention change got 503 or exit code 7, and later destroyed history.
- **Cause.** A node returned `unavailable` for every call to the sequencer that timed out.
- **Fix.** It counts the copies that it has sent. A call with an effect is `outcome_unknown` unless each was refused. The same mistake followed a success:
  `handoff`, `retention`, `tenant retention` and `tenant limits` read the result afterwards, and reported a failure of that read as "not applied".
- **Test.** `unanswered_change_is_unavailable_only_if_it_was_never_sent`.
