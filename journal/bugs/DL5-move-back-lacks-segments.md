# DL5: after a move and the move back, the store lacked segments

Status: fixed

- **Found by** an independent model test of copies and promotion, on the running programs.
- **Symptom.** With a retention of 5 s and an index lag, both runs of `promote` exited with 0, and no sequencer could start.
- **Cause.** A promoted store continues from its copy's base, so its state may need segments that its source had already deleted. A round copied only the segments above the copy's head, on the
  assumption that a state never needs more of the log than an earlier one. The same held for the usage's archive, and for any third copy that follows the promoted store.
- **Fix.** A round copies the segments between the new base's first and the previous base's first, and any archive that differs. The expiry also spares what the first base after each promotion needs.
  `promote` recovers the copy's state before the fence ([HG2](HG2-promotion-fences-unusable-copy.md)), so it refuses a copy that release 0.4 has left in this state.
- **Rejected.** Keeping the old base until the promoted store needs no more than that: it may last until the next snapshot, which is hours away.
- **Cost.** Two listings of the claims in each pass of the expiry.
- **Test.** `former_source_regains_the_segments_that_its_successor_needs`. The archive and the expiry of layers have no test of their own.
