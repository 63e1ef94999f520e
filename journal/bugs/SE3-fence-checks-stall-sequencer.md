# SE3: one tenant's fences stalled the sequencer

Status: fixed

- **Found by** an independent model test of tenants' isolation.
- **Symptom.** A tenant with 16 tokens made 1,024 fences and sent transactions of 1,000 keys. Other tenants' writes failed for 31 s.
- **Cause.** The check compared every newer fence with every change, under the appender's lock and before the rate limit. Fences were bounded only for each token, and passed no limit.
- **Fix.** The check costs one search for each key. A first version with a trie did not suffice ([SE9](SE9-fence-trie-stalls-sequencer.md)). A tenant has at most 1,024 fences. A node slows fences to the tenant's `writes_per_s`, and shares its pending fences among tenants instead of tokens.
- **Rejected.** Moving the check behind the rate limit helps only tenants that have one, and a refused write is not charged. A search for the predecessor in a sorted map takes up to one search for each byte of a key.
- **A mistake in the fix.** At first a `writes_per_s` of 0 refused every fence, so such a tenant could not end its transactions in flight. `concurrent_writes_are_kept_and_reported` showed it. The rate is now at least 1.
- **Tests.** `fences_are_slowed_to_the_write_limit_of_their_own_tenant` in `tests/format/tenant_names.rs`, which failed without the fix, and `prefixes_of_many_writers_and_of_many_tenants_are_bounded`. No test times the check.
