# HG120: a planned move does not notice that the copy lacks an earlier hour's usage

Status: open

- **Found by** an independent model test of promotions, on the running programs.
- **Symptom.** The copy had lost the archive that ends an earlier hour. `logkv verify` named it, but a planned `promote` fenced the source and exited with 0. The promoted store answered that hour's usage with `data_corrupt`.
- **Cause.** From reading: the check before the fence, in `promotion/damage.rs`, reads only the newest archive. `verify` also reads each hour's, with `UsageTotals::verify_archives`.
- **Remedy.** Run `logkv verify` on the copy before the move. Afterwards, the fenced source should still have the archive; copying it from there was not tried.
- **No fix was tried,** for lack of time. Calling `verify_archives` is not enough: a backup omits an archive that its source lacks ([HG16](HG16-missing-usage-archive.md)), so such a store could never move. The move must copy the archives that only the source has.
- **Test.** `test_planned_move_notices_that_the_copy_lacks_the_archive_of_an_earlier_hour` in `tests/known_issues` is an expected failure.
