# WA6: a read token for all tenants added a permanent usage row for each name

Status: fixed

- **Found by** reading the usage. A test on the running programs confirmed it.
- **Symptom.** Each read of a name that no tenant has added a row to the usage, which the sequencer keeps in memory and in every archive for ever.
- **Cause.** A node counts a read by its name, and cannot tell a tenant that does not exist from a key that does not.
- **Fix.** With that token, an answer without any `read_bytes` is not counted.
- **Rejected.** Dropping the empty reads of unknown names at the sequencer: a new tenant's own reads would be billed or not by a race with its first write.
- **Cost.** Such a token's empty answers, HEADs and 304s are free for existing tenants too.
- **Test.** `test_token_for_all_tenants_adds_no_row_for_a_name_without_keys` in `tests/python/test_usage.py`, which failed without the fix.

**Verdict of an independent model review.** That cost narrowed the promise that each answered read counts. [WA32](WA32-empty-reads-are-not-billed.md) restores it: the sequencer now drops those reads only for unknown names.
