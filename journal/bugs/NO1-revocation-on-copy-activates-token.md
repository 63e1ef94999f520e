# NO1: a revocation on a restored copy makes a revoked token valid

Status: fixed

**Found by** an independent test of the operator's tools.

**Symptom.** After a backup, the original revoked a tenant's tokens and issued a new one. On the restored copy, `token revoke --all` or `tenant delete` made that token valid, also for the name's next customer.

**Cause.** A token's generation was a counter, which the copy advanced to the same value.

**Fix.** A revocation raises the generation to the commit time, and a deletion adds such a revocation to its segment. That exceeds every generation that the original has assigned so far.
Both records exist in format 2, so it needs no upgrade.

**Test.** `revocation_on_a_copy_ends_a_token_of_a_generation_that_the_copy_has_missed` in `crates/logkv-compute/tests/tokens.rs`.
