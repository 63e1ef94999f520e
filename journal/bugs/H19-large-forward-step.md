# H19: current request IDs and times are refused after a large forward step

Status: partly fixed

**Found by** independent testing of release 0.2. After every clock steps forward by 10 minutes, writes with a current request ID and reads at a current time fail for about 30 s. A resumed virtual machine looks the same.

**Cause.** The commit clock follows a step above `--max-clock-step` only after a twentieth of the excess, because no process can tell a right step from a wrong one.

| Option | Why not |
|---|---|
| Follow at once if the hosts' clocks agree with the bucket's | They often share a source. A wrong step then refuses right request IDs for ten times its size, instead of a twentieth |
| Answer a read at the new time | A time must resolve to one txid forever, so the commit clock must pass it first |

**Why no fix is possible for reads.** While a step is held back, a wrong and a right one look alike to every process. A read at the new time must resolve to the same txid forever, so answering it
moves every later commit time past it, which is following the step. The promise that commit times hold a large step back therefore implies this refusal, and `--max-clock-step` selects between the two.

**Fix for writes.** The sequencer accepts an ID that the bucket's clock confirms, without moving the commit clock, so nothing expires earlier. A successor finds IDs by the commit times of their segments,
and would miss these. So each checkpoint names their segments beside those of the tails, until the request horizon has passed the IDs (`state/leading_requests.rs`). The checkpoint's layout is unchanged.
The first version judged an ID's time before it looked for a recorded refusal. Once a wrong step was undone, the repeat of a failed condition got `invalid_argument` instead of `condition_failed`, which its test showed.

**Cost.** If the step was wrong, those segments and all later ones stay in the bucket for as long as the step was large, and each recovery reads their headers.

In format 5 the checkpoint takes over up to 65,536 such IDs ([SE7](SE7-brief-clock-step-stops-erasure.md)).

**Fix for steps above 2 hours.** In format 5, an ID with any lead is admitted while fewer than 2,048 segments and 32,768 IDs lead. The checkpoint always takes such an ID over once the retention has passed its segment, so it delays no erasure.
The bounds are half of the others, because a wrong step of 100 days occupies them for 100 days. For that time it adds up to 0.6 MB, plus the IDs that were in flight, to each checkpoint.

**What is still refused.** A write or a deletion gets `unavailable`, and a change of a setting gets `invalid_argument` with an ID that is accepted. Neither loses anything. The clients create IDs on the store's clock, and are not affected.

| Case | Why |
|---|---|
| A step above 2 hours, before format 5 | After a wrong step of 100 days, one write would stop the deletion of the log for 100 days |
| Over 4,096 segments or 4 million writes with such IDs, or the lower bounds above | None can be forgotten while the step may be wrong, since it would be applied again when its time comes. The hold has no bound, so bounded memory needs one on their number |
| Formats 1 and 2 | After a rollback, an earlier release's checkpoint would omit the segments, and a repeat would be applied twice |
| A tenant's deletion or a change of a setting | They are ordered by comparing the ID's time with commit times, so a delayed one would override a later one |

**Why a change of a setting is not admitted.** It stores one time, from which on IDs may replace it, and that time must suit both outcomes of the step. If it is the ID's time and the step was wrong, every caller with only a right ID is refused for as long as the step was large.
If it is the commit time and the step was right, an earlier call that arrives after the step is followed replaces the change. Storing both times would need a new field, and a rule that tells which clock a later ID is from; that was not built.

**Tests.** `crates/logkv-sequencer/tests/log/leading_request_ids.rs`.
Without the fix, the first write with a leading ID gets `unavailable`.

`test_setting_changes_after_bucket_and_client_clocks_step_3_hours` in `tests/known_issues` shows what is still open, as an expected failure.
