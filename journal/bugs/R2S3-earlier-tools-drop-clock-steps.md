# R2S3: an earlier release's `backup` or `rebuild-index` drops the clock steps of format 1

Status: open

- **Found by** an independent review of the fix of [L20](L20-small-steps.md), on the running programs.
- **Symptom.** After five steps of 14 s and release 0.2's `backup`, history of the copy expired after 43 of 90 s.
- **Cause.** The earlier release writes a checkpoint without the [embedded record](../embedded-records.md). The next sequencer then infers the steps, and misses short ones beyond its margin.
- **Not attempted.** The newest embedded record could bound the inference from below. Nothing says which segment holds it, so a takeover would have to search the retained headers.
- **Test.** `test_rebuild_by_release_0_2_keeps_clock_steps_of_format_1` in `tests/known_issues`, an expected failure. It passes with this release's `rebuild-index`.
