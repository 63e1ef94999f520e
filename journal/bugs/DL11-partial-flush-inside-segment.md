# DL11: a partial flush committed a watermark inside a segment

Status: fixed

- **Found by** an independent model test of a full bucket with concurrent writes.
- **Symptom.** Every node that loaded the shard aborted with "a slice has txid 41; expected one above 41". `verify` and `rebuild-index` exited with 0. With other txids, the sequencer refused each partial flush, so the bucket stayed full.
- **Cause.** `find_partial_flush_end` took the last txid of a tail's slice for the end of a segment. The tail cuts a segment in hash order, so it is neither that nor ascending.
  The flush then omitted the whole segment, as did the sequencer's sum of checksums, so they matched. The tests of partial flushes had one transaction in each segment.
- **Fix.** A replica records the commit marks that follow a slice, which are ends of segments, and a partial flush ends at one of those. The sequencer refuses any other watermark, also from a node of release 0.4.
- **Damaged stores** recover by themselves. The checksums show that the segment was omitted whole, and it is retained, because it ends above the snapshot. A replica accepts a first slice that starts at or below the watermark,
  and the next flush has it. No read is affected by its earlier txids, since a partial flush ends at or below the floor.
- **Cost.** One uncontended lock for each commit mark that follows a slice of the shard, and 8 bytes until the next flush.
- **Wrong guess.** Accepting the slice was not enough: the lifetimes in a key file's footer are distances from the start of the run, and underflowed.
- **Tests.** `partial_flush_ends_with_a_segment_of_concurrent_writes`, `segment_that_contains_the_watermark_is_served_and_flushed`, `watermark_inside_a_segment_is_refused`.
