# N2C1: an overdraft of `reads_per_s` outlived its limit and its tenant

Status: fixed

- **Found by** an independent model test of the running programs.
- **Symptom.** After one transaction with 999 conditions under a limit of 2, reads were throttled for 490 s, also under a higher limit and for the name's next tenant.
- **Cause.** A limiter stores its overdraft as an instant, and was kept by the hash of the name.
- **Fix.** It starts again when the rate or the tenant's incarnation changes, like a write quota.
- **Test.** `overdraft_ends_with_its_limit_and_with_its_tenant` in `crates/logkv-server/tests/isolation`.
