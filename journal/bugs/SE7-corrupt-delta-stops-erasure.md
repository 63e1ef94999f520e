# SE7: a corrupt delta stopped erasure, and status named no problem

Status: fixed

- **Found by** an independent model test of erasure.
- **Symptom.** A deleted tenant's value stayed in the bucket, because each image of its shard failed on another tenant's corrupt value.
- **Cause.** A failed job set a problem only if the bucket was full.
- **Fix.** The problem `compaction` reports a snapshot that has been due for a whole interval, with the last damaged object. With a long retention that would take days, so it also reports an object on which jobs have failed for 30 s.
  `logkv rebuild-index` repairs the delta, and the problem then ends.
- **Test.** `missing_delta_is_reported_until_a_rebuild_at_any_retention`.
