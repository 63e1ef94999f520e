# HG103: a forced move back took the destination's own terminal claim for another promotion

Status: fixed

- **Found by** reading the fix of [DL34](DL34-forced-move-back-uses-own-terminal-claim.md), and confirmed by an independent model test on the running programs.
- **Symptom.** The old bucket's conversion was interrupted before the promotion's epoch, and the source failed the GET of that epoch's claim. The command refused with "another run has ended the copy's log", and advised `--through`.
- **Cause.** The substitute's PUT met the terminal claim of that epoch, and any claim of a promotion counted as the end of the copy.
- **Fix.** A terminal claim in the destination stands for the source's claim. A promotion of the destination writes no terminal claim there, so it still stops the copying.
- **Cost.** None.
- **Test.** `forced_move_back_keeps_its_own_terminal_claim_in_place_of_an_unreadable_one`.
