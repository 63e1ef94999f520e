# D3O1: the conditions of all tenants shared one queue of the cache

Status: fixed

- **Found by** reading the code, and confirmed in virtual time.
- **Symptom.** Beside 3,600 uncached conditions of another tenant, a conditional write took 2.9 s instead of 1.0 s. The delay grows as a node's bucket request rate falls.
- **Cause.** The reads of conditions and adds must not be refused, so they ran as the node's own, which have a single queue in the order of arrival.
- **Fix.** They are charged to their tenant, and still never refused. They take turns apart from its other reads, which would otherwise be refused because of them.
- **Cost.** When a tier is saturated, each tenant with waiting conditions takes a turn, where all of them together took one.
- **Test.** `conditions_of_two_tenants_take_turns_in_the_queue_of_bucket_reads` in `crates/logkv-server/tests/isolation`.
