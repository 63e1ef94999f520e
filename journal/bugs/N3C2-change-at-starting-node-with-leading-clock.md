# N3C2: a change at a starting node whose wall clock led replaced a later one

Status: fixed

- **Found by** reading the fix of [R2S2](R2S2-change-at-starting-node.md), and confirmed by an independent model test of the running programs.
- **Symptom.** With a wall clock that led by 4.5 s or 30 s, a shortening that had waited for its node's start replaced an acknowledged retention.
- **Cause.** The node dated its start by the store's time, which is its wall clock until a sequencer answers.
- **Fix.** A node measures a request's wait as a duration. It converts that to a time, and generates an ID, only once it has the store's time.
- **Test.** `change_that_has_waited_for_the_start_of_its_node_replaces_no_later_one` in `crates/logkv-server/tests/isolation`, with four offsets of the wall clock.
- **Since release 0.4,** [preconditions in the log](../settings-versions.md) replace this fix.
