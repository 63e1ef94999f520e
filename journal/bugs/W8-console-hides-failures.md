# W8: the console hid failures

Status: fixed

**Found by** an independent model test of the console. The tests are in `test_console_consistency.py`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An existing key "has no version" on an idle page | `history_expired` of the snapshot itself counted as the end of the history | It is an error. A page that follows loads a new snapshot for a selection or an export | `test_expired_snapshot_is_an_error_and_not_a_key_without_versions`, `test_idle_page_reads_a_key_after_its_snapshot_has_expired` |
| An export's error vanished | All tasks shared one error, which each refresh cleared | Each task has its own | `test_error_of_an_export_outlasts_a_refresh` |
| *Live changes* joined two ranges across an expired gap | A watch that could not resume kept its rows | It starts with none | `test_live_changes_start_again_after_an_expired_gap` |
| *Versions* lagged a new *As of* | The panel was cleared only for another key | It is cleared for every new query | `test_versions_of_the_previous_snapshot_are_not_shown_under_a_new_one` |
| A diff showed two equal lines | A long line was cut after its start | It is shown from just before its first difference | `test_diff_shows_a_difference_at_the_end_of_a_long_line` |

A later difference in the same long line may still be cut off. The line then says how many characters follow.
