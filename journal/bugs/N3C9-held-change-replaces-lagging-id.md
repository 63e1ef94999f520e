# N3C9: a change that waited in a paused node replaced one whose ID lagged

Status: fixed

- **Found by** an independent model test of the running programs.
- **Symptom.** A retention was set in the first 0.8 s of a node's pause, with an ID that lagged by 1 s. An older call without an ID, which that node held, then replaced it.
- **Cause.** The sequencer compared the attempt's arrival with the table that orders IDs, which dates a change up to 1 s before its record. A node's wall clock that led by under 1 s had the same effect, since the node dated arrivals by it.
- **Fix.** An arrival is compared with the time of the record, and dated by the node's measurement of the sequencer's clock.
- **Test.** `change_at_a_paused_node_replaces_none_from_the_first_second_of_the_pause` in `crates/logkv-server/tests/isolation`.
  Without either part of the fix, it fails because the held change is acknowledged.
- **Since release 0.4,** [preconditions in the log](../settings-versions.md) replace this fix.
