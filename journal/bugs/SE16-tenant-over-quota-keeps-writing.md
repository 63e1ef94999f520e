# SE16: a tenant over its quota kept writing with its own token

Status: fixed

- **Found by** an independent model test of the fix of [BP5](BP5-commands-and-storage-quota.md), on the running programs. No release had it.
- **Symptom.** A tenant at 10 times its quota committed 25 puts of 1 MB, and removed the TTL that would have ended its excess.
- **Cause.** A transaction with any `fence_version` and a condition on each key was exempt if it was no larger. A node cannot tell `restore` from another client.
- **Fix.** The exemption is gone. BP5's later fix admits only a put that shrinks by the factor of the tenant's excess.
- **Rejected.** Requiring a smaller size: one byte less for each put allows a million of them. Exempting only operators' tokens: applications use the admin token too, and an operator can raise the quota.
- **Test.** `test_restore_overwrites_no_key_of_a_tenant_that_stays_over_its_quota` in `tests/python/test_usage.py`, which failed without the fix.
