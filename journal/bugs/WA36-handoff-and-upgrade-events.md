# WA36: a handoff can have no admin event, and an upgrade two

Status: open

- **Found by** an independent model review of the documents ([BP7](BP7-documents-contradict-each-other.md)): they promised one event for each change, and also described these cases as a limit.
- **Symptom.** A handoff from a sequencer whose uploads of segments hang succeeds, and the history has no `handoff`. One call of `PUT /v1/format`, whose sequencer is killed just before its claim in the new format,
  succeeds and leaves two `upgrade_format` events. Without the faults, each has one event.
- **Cause.** The holder proposes the event, and its successor makes the change, so the two are not one commit. `Call::Handoff` does not wait for its event, since a sequencer that cannot upload must still
  give way, and the successor answers the repeated call without one. `upgrade_format` commits its event first, and keeps the pending upgrade only in memory, so a call that is repeated after a failure logs another.
  From reading: if nobody repeats it, the history has an upgrade that did not happen.
- **No fix was tried.** The successor would have to commit the event in its first segment, so the operator's identity must reach it with the offer of the epoch.
- **Tests.** `test_handoff_from_sequencer_whose_uploads_hang_has_event` and `test_upgrade_whose_sequencer_is_killed_has_one_event` in `tests/known_issues`.
