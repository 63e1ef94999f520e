# DL27: the second outage of one download was final

Status: fixed

- **Found by** reading the fix of [DL17](DL17-forced-promotion-after-long-download.md), and shown on the running programs.
- **Symptom.** A segment took 20 s to download, and the source failed for 4 s and, 15 s later, for 6 s. `promote --force` exited with 0 without that segment.
- **Cause.** To end a body that always breaks off, the timeout counted from the request's first failure.
- **Fix.** A download with progress since then gets the timeout again, up to four times. Some limit is needed, since such a body also has progress between its failures.
- **Cost.** A body that always breaks off delays a step by 64 s instead of 16 s.
- **Test.** `long_download_is_repeated_after_its_first_failure_but_not_for_ever` in `outage.rs`, now with two and three failures too.
