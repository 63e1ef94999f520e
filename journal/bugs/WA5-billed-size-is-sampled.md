# WA5: a billed size is a sample

Status: fixed

**Found by** an independent model test of the usage.

**Symptom.** A tenant with 200 keys was billed 0 to 2.4 times its size once 30,000 earlier keys had expired, and stayed so until its next write. Larger tenants were billed 0.11 to 2.2 times theirs.

**Cause.** Billing used the tenant listing's summary, which samples above 8,192 keys and counted deleted keys toward that bound. Only quotas had an exact measurement.

**Fix.** Both use the exact one, in `crates/logkv-compute/src/usage/measurement.rs`: a scan of the lengths, or a diff from the last size. Billing differs only in its pace.

- Measurements take turns by the page, so a large tenant delays no other.
- A paced scan can outlast a short retention. So it moves to a new snapshot four times in a retention, by adding the growth of the keys that it has passed.
- An estimate that release 0.4 has stored counts as outdated, and loses against an exact size at the same txid.
- The listing remains an estimate for large tenants, since it must answer within a request's timeout. Deleted keys no longer count toward its bound.

Seed 135 of the index's model test expected an exact listing after the listing's timeout, which `cold_tenant_is_estimated_within_the_request_timeout` rules out. The test now requires the exact measurement of every tenant, and an exact listing unless it has timed out.

**Cost.** Billing may take 5% of one thread instead of 1%. A large tenant's first size needs a scan of its keys, which with the state on disk also reads the values of up to 8 KiB in their blocks.

**Tests.** `billed_size_is_exact_for_many_keys_of_uneven_sizes_and_after_deletes` in `crates/logkv-simulator/tests/simulation/usage.rs`, and
`deleted_keys_do_not_make_the_listing_of_a_small_tenant_an_estimate` in `crates/logkv-index/tests/index/cost.rs`.
