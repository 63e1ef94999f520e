# DL17: `promote --force` dropped writes in a short outage that ended a long download

Status: fixed

- **Found by** an independent model test of the fix of [DL14](DL14-forced-promotion-short-outage.md).
- **Symptom.** A segment had been downloading for over 16 s when the source reset its connections for 9 s. The command exited with 0, and the copy lacked six acknowledged transactions.
- **Cause.** The time in which a failed request is repeated counted from the request's start, and so included its progress.
- **Fix.** It counts from the first failure. A body that always breaks off still ends the request.
- **A second failure** of the same download was still final ([DL27](DL27-second-outage-ends-long-download.md)).
- **Test.** `long_download_is_repeated_after_its_first_failure_but_not_for_ever` in `outage.rs`, which failed without the fix.
