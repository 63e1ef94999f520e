# N3C7: late seals in expired slots stopped a paused node

Status: fixed

- **Found by** an independent model test of the core, from a lead that the fix of [D2R6](D2R6-paused-claimant-announces-early-end.md) had left. No data was lost.
- **Symptom.** A node that was paused over two takeovers, for longer than the retention, reported that the bucket had lost its log, and refused every request until it was restarted.
- **Cause.** Once the first segment of the next epoch has expired, the node looked for its own epoch's end among the seals. A seal that takes effect a retention late fills an expired slot, and passed for the end of a restored copy.
- **Fix.** Before a sequencer deletes the first segment of an epoch, it stores the previous end as `snapshots/ends/EPOCH`. The node compares with that. Every format has the object, since releases 0.1 and 0.2 neither read nor delete that name.
- **Rejected.** Ignoring seals below a later one: a takeover writes at least four, so those of a restored copy can look the same. Keeping the ends in the checkpoint: it would grow with every epoch, and is written every 2 to 3 s.
- **Limit.** If the bucket is full or fails that PUT, the object is left to the same sequencer's next deletion, because a deletion must not wait for it. Without it the node still relies on the seals, and refuses rather than serve a log that may be lost.
- **Cost.** One small permanent object for each expired epoch.
- **Test.** `late_seal_in_an_expired_slot_stops_no_node`, the same `_in_format_1`, and `loss_is_detected_after_the_later_epochs_have_expired` in the log's tests.
  Without the object the first two fail with "the bucket no longer holds", and so does the second if only format 3 has it.
