# N2O1: `backup` timed out at 100 Mbit/s if segments exceeded 1 MiB

Status: fixed

- **Found by** an independent model test of the operator's tools, after the first fix of [G2](G2-backup-on-slow-link.md).
- **Symptom.** With 40 transactions of 4 MB, `backup`, `verify` and `rebuild-index` timed out in every run.
- **Cause.** A segment's size is unknown before its download, and counted as 1 MiB in the window and in the timeout.
- **Fix.** A download times out only while it receives nothing ([H5](H5-resuming-watches-never-catch-up.md)). The backup of 324 MB then took 88 s.
- **Test.** `download_of_unknown_size_continues_while_it_receives_bytes`.
