# HG94: retries of committed writes throttled a tenant's new writes

Status: fixed

- **Found by** an independent model test of [SE22](SE22-refused-writes-delay-other-tenants.md)'s fix, which caused it. No release had it.
- **Symptom.** A tenant without limits lost one connection with 4,000 puts in flight. About 2,000 of its new puts then failed with `throttled` in a cluster of 20 nodes, and 36 with 6 nodes.
- **Cause.** A node charged a token for each repeat of a committed write, and for each error but a failed condition. Its part of the budget is 500 a second with 20 nodes, and a fault affects every write in flight. A full bucket, backpressure, request IDs that a successor has not loaded and a clock step were charged in the same way.
- **Fix.** A node charges only the refusals by the tenant's `writes_per_s` and `storage_bytes`, so a tenant within its limits is never charged. The error's `exceeded_limit` identifies both.
- **The field.** At first the node recognized the text of a refusal by `writes_per_s`, so a change of that message would have silently ended the limit. Between processes an error is a MessagePack array, and release 0.4 refuses a longer one.
  So the field is left out there, and follows the replies as trailing bytes, which earlier releases ignore. Each message of replies has one more byte. Beside an earlier sequencer, a node charges no refusal, as in 0.4.
- **Cost.** That reopens a part of SE22: nodes do not limit repeats, or writes with future, expired or reused IDs.
- **Rejected.** Exempting only repeats leaves the store's own errors charged. Charging refused IDs affects every write in flight after a clock step.
- **Tests.** `repeats_and_refused_ids_do_not_throttle_new_writes` in the server's isolation tests, which failed without the fix, and `only_errors_of_the_tenants_limits_count_as_refusals`. `exceeded_limits_are_optional_between_releases` has the encoding. The first replaces a test that required the limit on repeats and refused IDs.
  `throttled_writes_are_bounded_and_the_tenant_gets_its_writes_per_s` failed in a build that dropped the field.
