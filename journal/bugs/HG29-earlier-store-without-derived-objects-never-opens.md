# HG29: a store of an earlier release did not open without its derived objects

Status: fixed

- **Found by** an independent model test of the fix of [DL16](DL16-waiting-sequencer-trusts-old-record.md), on the running programs.
- **Symptom.** Without `checkpoints/` and `watermarks/`, the sequencers of a store from release 0.4 or 0.5 waited for ever, and `rebuild-index` exited with 7. Without `index/` too, no documented repair remained.
- **Cause.** DL16's fix demanded evidence of a store from every root. In a store without `origin`, all such evidence is derived.
- **Fix.** The ID of a store that is created with `origin` has a tag in its high 48 bits, and only such a store needs the evidence. Every copy has that ID, whichever release has written it.
  Any other root without records opens, unless it shows a deletion: a base, a promotion's claim, or a log without claims. A sequencer that has seen one still waits for evidence of a store.
- **Removed.** The creation of `origin` at the upgrade from format 3, and the exception for claims before format 4.
- **Cost.** A store's ID has 80 random bits. One case of DL16 was open again, until existing stores gained the marker. A start without evidence takes another GET and a listing.
- **Wrong guess.** DL16's fix assumed that a store has a watermark hint from its first manifest on, and that `logkv backup` could restore the others. A hint may be missing, and a backup needs the index.
- **Tests.** `earlier_store_opens_without_its_derived_objects` and `starting_sequencer_opens_no_copy_of_an_earlier_store_with_evidence_of_a_deletion`.
