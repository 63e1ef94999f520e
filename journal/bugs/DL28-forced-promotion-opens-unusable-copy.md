# DL28: `promote --force` without a source opened a copy on which no sequencer starts

Status: fixed

- **Found by** an independent model test, as a lead, and shown on the running programs.
- **Symptom.** The copy had lost its last segment. The command exited with 0 and that segment's txid, and the cluster then refused every request. `--through` with the previous txid was no longer possible.
- **Cause.** The copy was checked only to protect a source from the fence.
- **Fix.** Without a source, the run recovers the state from the headers, as a sequencer does, and fails if it cannot. It also looks up the newest layers, and reports a missing one as `copy_damage`.
- **Rejected.** Refusing a missing layer: the other shards work, and `rebuild-index` needs an opened copy. The whole check of a fencing run: its listing of the index can take minutes.
- **Cost.** The headers that the starting sequencer reads again, and a HEAD for each layer of the open windows.
- **Test.** `copy_without_a_source_opens_only_if_a_sequencer_can_start_on_it`.
