# WA36: a handoff can have no admin event, and an upgrade two

Status: fixed

- **Found by** an independent model review of the documents ([BP7](BP7-documents-contradict-each-other.md)): they promised one event for each change, and also described these cases as a limit.
- **Symptom.** A handoff from a sequencer whose uploads of segments hang succeeds, and the history has no `handoff`. One call of `PUT /v1/format`, whose sequencer is killed just before its claim in the new format,
  succeeds and leaves two `upgrade_format` events. Without the faults, each has one event.
- **Cause.** The holder proposes the event, and its successor makes the change, so the two are not one commit. `Call::Handoff` does not wait for its event, since a sequencer that cannot upload must still
  give way, and the successor answers the repeated call without one. `upgrade_format` commits its event first, and keeps the pending upgrade only in memory, so a call that is repeated after a failure logs another.
  From reading: if nobody repeats it, the history has an upgrade that did not happen.
- **Fix.** The holder logs nothing. It sends the request to its standbys with the offer of the epoch, and the next first segment has the event: an upgrade's if that segment enables the version, and a handoff's
  if its sequencer is not the holder, which would refuse the call. The call returns after that segment's commit. A claimant first stores the request as `handoffs/EPOCH`, which a later one reads if the claimant has committed nothing.
  So does the holder, before its offer ([WA64](WA64-handoff-with-paused-standby-has-no-event.md)).
- **Rejected.** A field in the claim or in a message, since releases refuse fields that they do not know. The request travels as a message's payload, which they ignore.
- **Cost.** An operator's handoff takes one more PUT before the claim, during which the holder still serves, and one DELETE. Its first segment waits until the event's txid is due, as a write would.
- **Where the earlier order stays.** While a standby of an earlier release or commit is connected, the holder logs the event first, since that standby would omit it. The event is lost only if the bucket
  refuses `handoffs/EPOCH` for 1 s but accepts the claim, and the claimant then fails before its first segment; or if the next sequencer after such a failure is of an earlier release.
- **Tests.** `handoff_events.rs` in `crates/logkv-sequencer/tests/log`.
