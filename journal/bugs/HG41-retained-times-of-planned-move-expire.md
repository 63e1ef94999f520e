# HG41: retained times after a planned move were called lost

Status: fixed

- **Found by** a model review of the code, as a lead.
- **Symptom.** One retention after a planned move, a read at a time between the source's last commit and the copy's first was `history_expired`, although it was within the retention.
- **Cause.** Only the promotion's segment shows that nothing was lost. It became the floor, and was deleted.
- **Fix.** The floor stays at the segment before it, which has the same txid and is 1 microsecond older, until the next segment expires.
- **Cost.** The segments that a promotion has discarded stay until the copy's first segment expires.
- **Test.** `retained_time_of_a_planned_move_resolves_after_the_earlier_segments_have_expired`.
