# N3C8: a sequencer whose clocks had stood still refuses current times as future

Status: open

- **Found by** an independent model test of the core, on the running programs.
- **Symptom.** After its host was suspended with stopped clocks, the sequencer answers `invalid_argument` to a write with a current request ID, and to a read of one second ago, until its next clock probe.
  Reads need a stop of over 1 s, and writes one of over 5 s. The guarantees promise `unavailable`. Nothing is lost.
- **Cause.** `find_request` and `check_clock_lead` compare with the estimate of the bucket's clock, which has stood still too. They request a probe of that clock, but answer before it.
- **Unmerged fix.** A write, a read or a change whose time seems to be in the future waits for a probe that starts after it, and is then judged again. Probes start at least 0.5 s apart,
  so callers with wrong clocks cause at most two a second, and their refusal takes a probe and up to 0.6 s longer. If the probe fails, the refusal is as before.
  It was written and passed the log's tests, but was not merged for lack of time.
- **Rejected.** Answering `unavailable` until a probe has ended would make a caller whose clock is wrong repeat the request instead of correcting it.
- **Test.** `test_sequencer_whose_clocks_stood_still_refuses_no_current_request_id` in `tests/known_issues`, an expected failure.
