# M5: `rebuild-index` reused the layers of a commit that it took for refused

Status: fixed

**Found by.** An independent model test of the operator's commands, on the unchanged programs.

**How it showed.** After a pause or a partition during its commit, the command committed deleted layers and exited with
0, or deleted live ones.

**Cause.** The sequencer recognizes a repeated commit only while its manifest is the current one. Once the indexer had
extended it, the repetition was refused, and the command continued with layers that now belonged to the indexer.

**Fix.** `commit_until_resolved` reports the refusal of a repetition as `outcome_unknown`. The command then neither
references nor deletes those layers, and starts the shard again.

**Cost.** The shard is built twice after such a fault, and the abandoned layers remain until its indexer changes.

**Test.** `rebuild_reuses_no_layer_of_a_commit_whose_reply_was_lost` in the index tests.
