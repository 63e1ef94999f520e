# HG106: a node's wrong wall clock caused an image after every flush

Status: fixed

- **Found by** an independent model test of wrong clocks, on the running programs. Release 0.4 has it too.
- **Symptom.** With a retention of 1 h and a node whose wall clock led by 5 minutes, 90 puts of one byte added 706 MiB to the bucket instead of 13, and status was healthy.
- **Cause.** The indexer compared commit times with its host's wall clock to find the images that retention needs. It dated an empty delta by that clock too.
- **Fix.** It uses the store's time for both, and for the report of an overdue snapshot.
- **Not changed.** `rebuild-index` dates a delta by its own wall clock if that is earlier than the commits, or the delta is empty. A wrong one moves one image.
- **Cost.** None.
- **Test.** `wrong_wall_clock_of_an_indexer_causes_no_image` in `crates/logkv-server/tests/isolation/node_clocks.rs`, which failed without the fix.
- **Backward step.** The same comparison delayed an image, and so an erasure, by a backward step of the node's clock: 853 s against a bound of 840 s. The same script measured 802 s with the fix.
