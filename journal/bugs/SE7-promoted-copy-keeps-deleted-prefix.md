# SE7: a promoted copy keeps the prefix of a bulk delete

Status: open

- **Found by** an independent model test of erasure after a promotion.
- **Symptom.** The prefix of a `logkv delete --prefix` stays in `copy/bases/` of the promoted store for ever, also after its tenant's deletion. A base has no values and no other key names.
- **Cause.** A base is a checkpoint, whose bulk fences have their prefixes. Only `logkv backup` deletes bases, and it refuses a promoted copy.
- **Test.** `test_promoted_copy_keeps_no_prefix_of_deleted_tenant` in `tests/known_issues`, an expected failure.
