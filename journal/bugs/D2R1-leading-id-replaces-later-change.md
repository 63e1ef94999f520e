# D2R1: a delayed change whose ID was ahead replaced a later one

Status: fixed

- **Found by** reading the fix of [L1](L1-repeated-settings-call.md), and reproduced in virtual time.
- **Symptom.** A node held a change during a partition. Its ID was 4 s ahead, so it replaced a change that was made 1.5 s after it.
- **Cause.** Only the time in the ID ordered the changes.
- **Fix.** Each attempt also carries the time at which it reached its node. If that is over 1 s ago and the setting has changed since, the attempt is `unavailable`.
- **Limit.** A delay before the node, which no pause explains, stays invisible. The order then rests on the ID, so the clients create it from the store's time.
- **Test.** `delayed_change_whose_id_is_ahead_does_not_replace_a_change_within_that_lead` in the log's tests.
- **Since release 0.4,** [preconditions in the log](../settings-versions.md) replace this fix.
