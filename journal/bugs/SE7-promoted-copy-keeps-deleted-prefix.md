# SE7: a promoted copy keeps the prefix of a bulk delete

Status: fixed

- **Found by** an independent model test of erasure after a promotion.
- **Symptom.** The prefix of a `logkv delete --prefix` stays in `copy/bases/` of the promoted store for ever, also after its tenant's deletion. A base has no values and no other key names.
- **Cause.** A base is a checkpoint, whose bulk fences have their prefixes. Only `logkv backup` deletes bases, and it refuses a promoted copy.
- **Fix.** The sequencer of an opened copy deletes the bases with the first deletion of segments in each term. The checkpoint under `snapshots/log/` that precedes it replaces them for every reader.
  It deletes only bases below its own epoch, so a paused one spares those of a bucket that has become a copy again.
- **Rejected.** Deleting them at the first checkpoint: a store must start without `checkpoints/`.
- **Cost.** One listing for each term of an opened copy.
- **Test.** `opened_copy_deletes_its_bases_once_it_can_start_without_them`.
