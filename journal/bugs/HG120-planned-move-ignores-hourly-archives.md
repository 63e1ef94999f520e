# HG120: a planned move did not notice that the copy lacks an earlier hour's usage

Status: fixed

- **Found by** an independent model test of promotions, on the running programs.
- **Symptom.** The copy had lost the archive that ends an earlier hour. `logkv verify` named it, but a planned `promote` fenced the source and exited with 0. The promoted store answered that hour's usage with `data_corrupt`.
- **Cause.** The check before the fence, in `promotion/damage.rs`, read only the newest archive. `verify` also reads each hour's, with `UsageTotals::verify_archives`.
- **Fix.** A planned move reads each hour's archive in the copy, and refuses before the fence if one is missing or corrupt there but intact in the source.
- **Rejected.** Calling `verify_archives`: a backup omits an archive that its source lacks ([HG16](HG16-missing-usage-archive.md)), so such a store could never move.
- **Cost.** One GET for each hour of the store's life, 8 at a time, while the source still serves. The time was not measured. `--force` does not read them.
- **Test.** `planned_move_is_refused_if_only_the_copy_lacks_the_usage_of_an_hour`.
  The former expected failure, on the real programs, showed the bug before the fix and passed after it, in one run each.
