# R2S2: a change that waited at a starting node replaced a later one

Status: fixed

- **Found by** an independent review of the fix of [L1](L1-repeated-settings-call.md), on the running programs.
- **Symptom.** A call without an ID waited in the listen queue of a node that could not reach the bucket, and later replaced an acknowledged retention.
- **Cause.** The node listens before it has opened the store, and noticed its pauses only afterwards.
- **Fix.** The start counts as a pause, for the requests that the node reads in the next 500 ms.
- **Rejected.** The 2 s that follow another pause would refuse a script's second change of a setting just after `logkv up`.
- **Test.** `change_that_has_waited_for_the_start_of_its_node_replaces_no_later_one` in `crates/logkv-server/tests/isolation`.
- **Since release 0.4,** [preconditions in the log](../settings-versions.md) replace this fix.
