# HG23: a running sequencer does not rewrite a corrupt usage archive

Status: open

- **Found by** an independent model test of the fix of [HG16](HG16-missing-usage-archive.md).
- **Symptom.** In an idle store, one flipped bit in the newest archive fails `logkv backup`, and the status has no such problem. After the sequencer's restart, the usage up to the current hour is `data_corrupt`. Deleting the object before that restart repairs it.
- **Cause.** From reading: `repair_archives` only lists names, and only a new term reads the newest archive.
- **Test.** `test_running_sequencer_rewrites_corrupt_archive` in `tests/known_issues`, an expected failure.
