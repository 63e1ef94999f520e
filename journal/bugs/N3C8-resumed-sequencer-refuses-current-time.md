# N3C8: a sequencer whose clocks had stood still refused current times as future

Status: fixed

- **Found by** an independent model test of the core, on the running programs.
- **Symptom.** After its host was suspended, the sequencer answered `invalid_argument` to a write with a current request ID, and to a read of one second ago.
- **Cause.** It compared them with its estimate of the bucket's clock, which had stood still too, and read that clock only afterwards.
- **Fix.** A write, a read or a change whose time seems to be in the future waits for a probe that starts after it, and is then judged again.
- **Rejected.** Answering `unavailable` until a probe has ended would make a caller whose clock is wrong repeat the request instead of correcting it.
- **Cost.** Such a refusal takes a probe and up to 0.6 s longer. Callers with wrong clocks cause at most two probes a second. If the probe fails, the refusal is as before.
- **Test.** `sequencer_whose_clocks_stood_still_refuses_no_current_time_as_future` in the log's tests.
  Without the wait for a probe, its write, its read and its change each get `invalid_argument`.
