# DL14: `promote --force` dropped writes in a short outage of its source

Status: fixed

- **Found by** an independent model test of the fix of [DL3](DL3-forced-promotion-drops-readable-writes.md), on the running programs.
- **Symptom.** The source's bucket failed for 7 s during the last transfer. The command exited with 0, and at least 50 acknowledged writes were missing.
- **Cause.** The transfer failed after the client's 8 attempts, about 1.3 s. Any error, even one of the destination, then cut the next step's timeout from 10 s to 3 s.
- **Fix.** It is also that of [HG18](HG18-forced-promotion-waits-for-partly-failed-source.md). The source's client has an `OutagePolicy`: it repeats each request until that has an answer, or has received
  no byte for 16 s, which covers an outage of 10 s and one stalled attempt. The timeout is 3 s before the first answer. After a timeout it is 3 s until the source has answered again, and for each method and
  top-level prefix until that has. No step is repeated, no probe runs, and the destination cannot affect a timeout. If the source answers after a failed reading of its log, that reading continues once.
- **Rejected.** Repeating whole steps while any new request is answered: a running source always has a new segment, so a step with one failing listing would never end.
- **Cost.** A source that fails only PUTs delays the promotion by 16 s instead of 10 s. A listing that sends nothing for 16 s counts as failed; the log is then read without one.
- **Tests.** `forced_promotion_outlasts_an_outage_at_any_request` and `outage_policy_ends_a_download_only_without_progress`.
