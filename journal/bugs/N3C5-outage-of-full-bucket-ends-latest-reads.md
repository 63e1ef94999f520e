# N3C5: 3 s of an outage ended a full bucket's latest reads

Status: fixed

- **Found by** an independent model test of the fix of [R2L1](R2L1-throttling-ends-reads-of-full-bucket.md), on the running programs.
- **Symptom.** A full bucket whose deletions free nothing throttled every request for 3 s. No latest read succeeded afterwards.
- **Cause.** The term ended after 2 s without a lease probe, and no claim fitted. So it did after 30 s of other upload errors. A sequencer cannot know whether a successor could start.
- **Fix.** It no longer guesses. From a full bucket until the first commit with space, those faults do not end the term (`BucketFaults` in `sequencer/leadership/term.rs`). The sequencer closes its standbys'
  heartbeat connections instead, so they try to claim, and without probes also its nodes' connections. It serves again once a probe finds no successor. The lease expires as before, and no safety rule depends on a term's timeout.
- **Rejected on paper.** Keeping the term for 30 s, as R2L1 did, would fail after a longer outage, and delay the failover from a sequencer that alone is cut off.
- **Cost.** During such a fault, the standbys repeat their claims.
- **Tests.** `full_bucket_serves_latest_reads_after_outages` and `sequencer_that_is_cut_off_from_a_full_bucket_is_replaced_if_a_claim_fits` in `crates/logkv-sequencer/tests/log/full_bucket.rs`.
  Without the fix, the first test's latest read times out after an outage of 3 s.
