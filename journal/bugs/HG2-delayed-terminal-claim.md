# HG2: a terminal claim that is delayed beyond the retention leaves neither store serving

Status: fixed

- **Found by** reading the [fix](HG2-promotion-fences-unusable-copy.md) of the other cases.
- **Symptom.** `promote` has checked the copy, and then pauses for longer than the retention before its terminal claim arrives, while no follower runs. It fences the source and fails, since the segments that the copy lacks have expired. No write is lost: a new copy of the fenced source can be promoted.
- **Cause.** Nothing keeps the source's segments between the check and the fence, and the claim's PUT has no condition on them.
- **Fix.** The fenced source has every write and no longer changes, so the promotion completes from it. If it has expired the copy's next segment, the command copies its retained log and its index as a first backup does.
  The records keep the old head until the new base is stored, so a kill leaves a usable copy, and a repeat continues. The record `Promoting` also has the head that the run has copied, since a repeat cannot read expired segments again.
- **Rejected.** An object in the source that holds back its deletions: a killed command would stop erasure, and release 0.4 ignores it. An ordinary claim before the terminal one, which would make that conditional:
  the standbys would win the race on a slow link. A record without a base: the copy would be unusable if the source failed next.
- **Cost.** One reading of the source's checkpoint beside the seals. In the delayed case, neither store serves while the index is copied.
- **Test.** `promotion_completes_although_the_source_expires_segments_before_the_terminal_claim_arrives`.
