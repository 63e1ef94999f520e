# N4O2: a paused maintenance command reported an expired segment as missing

Status: fixed

- **Symptom.** After a pause longer than the retention, `verify` named a missing or lost segment of an intact store.
  The test found a worse case: `backup` succeeded with a copy that lacked writes acknowledged before its start.
- **Cause.** The commands list the log from a checkpoint on. If those segments had expired meanwhile, the checkpoint passed for the end of the log, unless a later segment proved the gap ([N3O8](N3O8-rebuild-reports-expired-segment-as-lost.md)).
  The search for lost segments also repeated only its read of the checkpoint, and not those after it.
- **Fix.** `RetainedLog::find_end` refuses an end that has expired, and `read_head_and_gaps` repeats all of its reads.
- **Cost.** One listing for each search.
- **Tests.** `paused_commands.rs` in the index tests pauses `verify` and `backup` at each of their requests but HEADs. Without the fix, five pauses failed `verify`.
