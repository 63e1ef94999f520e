# HG23: a running sequencer did not rewrite a corrupt usage archive

Status: fixed

- **Found by** an independent model test of the fix of [HG16](HG16-missing-usage-archive.md).
- **Symptom.** In an idle store, one flipped bit in the newest archive failed `logkv backup`, and the status had no such problem. After the sequencer's restart, the usage up to the current hour was `data_corrupt`.
- **Cause.** The periodic check only listed names, and only a new term read the newest archive.
- **Fix.** Each check reads the newest archive, and replaces a corrupt one with the totals in memory, after it has confirmed its leadership and read the object again.
  The archives of earlier hours had the same gap. Each check reads one of them in turn, computes a corrupt one again if the log still has its records, and otherwise names it in the status.
- **Cost.** Up to two GETs every 20 s, and one for each archive that is known to be corrupt. A year's archives take two days for one turn.
- **Tests.** `running_sequencer_rewrites_a_corrupt_archive_whose_segments_have_expired` and `corrupt_archive_of_an_earlier_hour_is_computed_again_or_named_in_the_status` in `crates/logkv-sequencer/tests/log/usage.rs`. Both failed without the fix.
