# M8: an export resumes from another store's checkpoint

Status: fixed

**Found by** an independent test of the operator's tools, with two stores that were seeded with the same rows.

**Symptom.** The file had the first rows of one store and the rest of the other, under a valid digest.

**Cause.** The checkpoint identified the store only by the last saved row.

**Fix.** It also holds the store's [identity](../store-identity.md). `store_id` would not do: copies share it, and only the admin can read it.

**Cost.** A checkpoint of release 0.2 is refused, and needs `--restart`.

**Test.** `interrupted_export_is_not_continued_from_another_store_with_the_same_last_row` in `tests/cli/export.rs`.
It had passed without the fix, because the saved row was the one that differed. That key now sorts last, and without the fix the export resumes and exits with 0.
