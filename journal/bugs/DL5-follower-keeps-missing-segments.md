# DL5: a new follower did not copy the segments that release 0.4 had omitted

Status: fixed

- **Found by** reading the fix of DL5, and confirmed on virtual time.
- **Symptom.** A copy whose base lacked its first segments stayed damaged under a follower of this release, until the source had expired those.
- **Cause.** A run assumed that the copy has every segment of its base.
- **Fix.** For a base of release 0.4, the first round looks up the source's retained segments in order, and copies those before the first that the copy has.
- **Cost.** Up to 64 HEADs for an intact copy, once.
- **Test.** `next_run_copies_the_first_segments_that_a_base_of_release_0_4_lacks`.
