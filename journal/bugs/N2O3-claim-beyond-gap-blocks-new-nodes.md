# N2O3: after a survivor's claim beyond a gap, no new node could join

Status: fixed

- **Found by** an independent model test of the fix of [L18](L18-survivors-of-a-restore-in-place.md).
- **Symptom.** A standby survived a restore in place, claimed epoch 4 beside the holder of epoch 2, and was stopped. Every node that started afterwards stayed unready, and `status` was healthy.
- **Cause.** A new node connects to the newest claim, the holder probes only the claim after its own, and only a takeover fills the gap.
- **Fix.** The holder lists the later claims every 3 s, and ends its term if there is one. The next takeover fills the gap.
- **Cost.** One LIST every 3 s.
- **Test.** `new_node_joins_after_a_stopped_survivor_has_claimed_beyond_a_gap` in the log's tests.
