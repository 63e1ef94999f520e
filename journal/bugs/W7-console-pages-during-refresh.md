# W7: a next page during a refresh corrupted the console's lists

Status: fixed

- **Found by** an independent model test of the console, with a write every 300 ms and 100 ms of latency.
- **Symptom.** *Older versions* gave repeated and unordered versions with false diffs. *More keys* dropped the first page.
- **Cause.** A refresh replaced the page's list by one that was still loading, while the old list's rows and button stayed visible.
  The button then started a second load of the new list, and both wrote to the panel.
- **Fix.** Loading a list no longer shows it. A refresh loads both lists aside, and replaces the label and both panels at once. The
  buttons act on the list that is shown, and abort a refresh in progress.
- **Cost.** During a refresh, the keys wait for the versions.
- **Tests.** `test_older_versions_during_a_refresh_continue_the_shown_list` and `test_more_keys_during_a_refresh_continue_the_shown_list`.
  They hold the refresh's request, so they depend on no timing.
