# W6: the console showed an old value under "Latest"

Status: fixed

- **Found by** an independent model test of the console, in Chromium.
- **Symptom.** *Versions* showed, and *Download* saved, an old value. It took selecting a key just after its change, or after
  *Older versions* on another key, or changing the prefix so that it no longer covered the selected key.
- **Cause.** A refresh reloaded the versions only if the watch had reported a change of the key that was selected at that moment.
- **Fix.** The flag is gone. Each refresh asks the store whether the key has a version between the list's snapshot and the new one.
  Selecting a key on a page that follows loads a new snapshot. A key outside the prefix is deselected, since no change of it would
  start a refresh. The same mistake elsewhere: a watch that started after the snapshot was read missed the changes in between. Its
  start now counts as a change.
- **Rejected.** Reloading the versions at every refresh searches the whole history of a rarely written key once a second. A second
  watch for a key outside the prefix takes another of the browser's six connections (P9).
- **Cost.** One short replay for each refresh, and one scan for each selection.
- **Tests.** In `test_console_consistency.py`: `test_key_that_is_selected_after_its_change_has_its_new_value`,
  `test_key_outside_the_prefix_is_deselected` and `test_change_before_the_start_of_the_watch_is_shown`.
