# W5: Python reported an applied admin change as unavailable

Status: fixed

- **Found by** an independent model test of the clients.
- **Symptom.** `set_tenant_retention` raised `UnavailableError` when its connection failed after the request was sent.
- **Cause.** Only a deletion kept track of attempts that may have been applied.
- **Fix.** Every changing call does.
- **Cost.** A node's own `unavailable` also becomes `OutcomeUnknownError`, because the client does not tell it from a lost connection.
- **Test.** `test_unanswered_admin_change_is_undecided`.
