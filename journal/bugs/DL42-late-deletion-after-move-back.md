# DL42: a deletion from before a move removed layers or segments after the move back

Status: fixed in release 0.6, which [never uses a fenced root again](../fenced-roots.md)

- **Found by** an independent model test of promotions, on the running programs.
- **Symptom.** A node's deletion of merged deltas got a 503, and the node was paused before its retry. It resumed after a planned move and its move back, and deleted layers that the store referenced. Reads failed with `data_corrupt`.
- **Cause.** A promoted copy continues from its base, which may reference layers that the source has dropped since. The move back makes the old bucket reference those names again.
  A node confirmed its log before each step of a deletion, but `BucketClient` repeated a failed request without that.
- **Fix.** The indexer and the collector confirm the log again before each attempt that starts over 100 ms after the step. A node of the old cluster then finds the terminal claim, and gets no confirmation.
- **Cost.** One more call to the sequencer for each such attempt.
- **Test.** `delayed_repeat_of_a_deletion_waits_for_its_guard` covers the client. On the real programs, the case that showed the bug failed before the fix, and passed in 3 of 3 runs with it.

## The same in the sequencer

A promoted copy may need earlier segments than its source did. A sequencer that was paused before the retry of a deletion, and whose reads were slow when it resumed after the move back, deleted segments of the store's log in 3 of 3 runs
on the real programs. With fast reads it found the fence first. It now waits for a probe of its term before each such attempt. `sequencer_that_cannot_confirm_its_term_repeats_no_deletion_of_segments` is the test.

## What remained in release 0.5

A request that is already on its way, or whose process is paused between the confirmation and the sending, can take effect after the move back. No check in the node can exclude that.
The deletion could also arrive while the old root was a copy again, and `backup --incremental` then exited with 0 without a repair.

**Not tried:** a move back whose base never references a name that the old bucket's own log has dropped, by building those layers again under new names.
The same holds for a sequencer's deletion of expired segments. The other bucket then still has those segments.

## The fix

`logkv backup` refuses a fenced root, so no store references a name in it again. `test_fenced_root_is_refused_as_a_destination_and_stays_unchanged` and `move_back_needs_no_object_of_the_fenced_root` replace the expected failure.
