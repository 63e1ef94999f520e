# HG20: a handoff stopped all writes while listings failed

Status: fixed

- **Found by** an independent model test of the fix of [DL6](DL6-writes-acknowledged-beyond-gap.md).
- **Symptom.** The bucket failed only listings, and the holder kept acknowledging. After a planned handoff no write was acknowledged until the fault ended. Release 0.4 paused for 0.3 s, so this was a regression.
- **Cause.** A successor listed the log and the copy's records before it committed, without a fallback, and the holder resigned without knowing that it could.
- **Fix.** If the listings have not succeeded 1 s after the recovery, the successor also reads each segment, backwards from the log's end, until a HEAD finds a checkpoint. That check is as exact.
  In a handoff, a listing of the copy's records that fails or takes over 1 s is replaced by the record that the process last read, at its start or in an earlier term.
- **Cost.** None while listings are fast. Otherwise a handoff waits up to 2 s for them, and then makes two requests for each segment since the newest checkpoint. A takeover after a failure still needs listings to find the log's end, as in 0.4.
- **Tests.** `handoff_only_delays_writes_while_listings_fail_or_are_slow` and `successor_finds_a_gap_in_an_earlier_epoch_without_listing_the_log` in `crates/logkv-sequencer/tests/log/log_checks.rs`.
