# DL36: `promote --force` took the terminal claim of an earlier move for the fence

Status: fixed

- **Found by** an independent model test of the operator's tools, on the running programs. The second case was found by reading.
- **Symptom.** The copy's log ended before a planned move and its move back. The source failed its GETs for 23 to 35 s, and accepted PUTs. The command exited with 0, printed "fenced for another copy",
  and created no claim, so the source kept acknowledging writes. A repeat on a copy that was promoted without its source likewise reported that fence.
- **Cause.** Without a listing, the search for a free epoch starts at the copy's last claim. It ended at any terminal claim, although a move back leaves that claim in the bucket.
  The repeat took any terminal claim with a successor as proof that the source had been fenced for its own copy.
- **Fix.** A forced run continues after another copy's terminal claim if a later claim exists, unless the bucket is now a copy. If it cannot read that, it claims without reads, as it does for any unreadable claim.
  A repeat ignores another copy's earlier terminal claim if the source is a store again. The terminal claim of the run's own copy still ends every search, so it never fences a store that has moved back from that copy.
- **Cost.** One GET if the run meets another copy's terminal claim that no listing has shown to be the newest.
- **Tests.** `terminal_claim_that_precedes_a_move_back_is_no_fence` and `repeat_takes_no_terminal_claim_of_another_copy_for_the_fence_after_a_move_back`.
