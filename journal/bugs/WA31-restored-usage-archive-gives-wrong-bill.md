# WA31: a restored or copied usage archive made an intact hour's bill wrong

Status: fixed

- **Found by** an independent model test of the usage, on the running programs. It is a regression of [HG16](HG16-missing-usage-archive.md).
- **Symptom.** After a loss of `snapshots/usage/` and a takeover, the operator restored the archive that the status named, or ran `backup --incremental` and opened that copy. An active tenant was then billed 187 of 273 writes, and an idle one nearly 2^64.
- **Cause.** A period's usage is the difference of two cumulative totals. The rebuilt totals lacked the expired records, and an hour's original archive had them. Nothing compared the two.
- **Fix.** Totals record the positions of each loss. A page subtracts two totals only if the later has exactly the earlier's records below its end, and is otherwise `data_corrupt`.
  The archive at the period's end selects the one at its start, and its own lost hours count too. A rebuild also writes the archives of the hours that it passes, so the retained hours are exact without a restore.
- **Rejected.** Comparing only `lost_hours`: two losses in one hour look the same, and an archive of that hour may precede or follow the loss. A check for negative differences misses the bill that is merely too low.
- **Cost.** One field in the archives after a loss, in format 5. A rebuild writes one more object for each retained hour. A copy that has an hour's original archive and later rebuilt totals refuses the periods between the two, which its source can bill. Its status does not name that archive; the error does.
- **Reruns.** The script with the backup now gets `data_corrupt` on the copy, and the exact bill on the source. The other gets the exact bill after the takeover, and stops there, since the status names no archive to restore.
- **Tests.** `archive_from_before_a_loss_is_not_subtracted_from_later_totals` in `crates/logkv-sequencer/tests/log/usage.rs`, which billed 37 of 40 writes without the fix, and the unit test in `usage/totals.rs`.
