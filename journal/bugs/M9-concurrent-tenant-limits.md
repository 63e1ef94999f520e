# M9: concurrent `tenant limits` commands lost a limit

Status: fixed

- **Found by** an independent test of the operator's tools.
- **Symptom.** Two commands set different limits and both succeeded, but one limit remained.
- **Cause.** The command read all limits and replaced all.
- **Fix.** The request names the limits that change, and the sequencer merges them. Creating the request ID before the read would not have
  sufficed: the second command can read while the first one's record is still uncommitted.
- **Test.** `concurrent_changes_of_different_limits_are_both_kept`.
