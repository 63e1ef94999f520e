# HG2: a terminal claim that is delayed beyond the retention leaves neither store serving

Status: open

- **Found by** reading the [fix](HG2-promotion-fences-unusable-copy.md) of the other cases.
- **Symptom.** `promote` has checked the copy, and then pauses for longer than the retention before its terminal claim arrives, while no follower runs. It fences the source and fails, since the segments that the copy lacks have expired. No write is lost: a new copy of the fenced source can be promoted.
- **Cause.** Nothing keeps the source's segments between the check and the fence, and the claim's PUT has no condition on them.
- **Test.** `test_terminal_claim_that_is_delayed_beyond_retention_leaves_a_serving_store` in `tests/known_issues`, an expected failure.
