# WA64: a handoff whose standby paused or restarted had no admin event

Status: fixed

- **Found by** an independent model test of [WA36](WA36-handoff-and-upgrade-events.md)'s fix, of which it is a regression.
- **Symptom.** The standby is paused for 2 s during the call, or killed and restarted. The call succeeded, and 14 of 17 such handoffs had no event.
- **Cause.** The request's only copy was the payload of the offer. A standby that lost it, or that detected the holder's silence before it read it, claimed the next epoch without it.
- **Fix.** The holder stores `handoffs/EPOCH` before it offers the epoch, for a handoff as for an upgrade, which removes the upgrade's own case. A claimant that has received no offer reads that object.
  The standby still stores it too, since the holder may be unable to upload.
- **Cost.** An operator's handoff takes one more PUT while the holder still serves, and at most 1 s more if that PUT hangs. A takeover without an offer takes one more GET, beside its other reads.
  If that GET fails, the takeover continues, and the event is lost. So it is if the holder cannot upload and the standby also misses the offer.
- **Rejected.** Storing the request only once the offer has timed out: a standby that resumes earlier may claim before that, without having read the offer.
- **Seen afterwards.** Of 22 calls under random kills and pauses, two succeeded without an event. In both, the holder was paused as the call was sent, so a takeover ended its epoch before it could store a request.
- **Test.** `handoff_has_one_event_if_its_standby_pauses_or_restarts` in `crates/logkv-sequencer/tests/log/handoff_events.rs`, which failed without the fix.
