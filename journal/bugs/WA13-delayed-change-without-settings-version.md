# WA13: a delayed change without `settings_version` replaced a later one

Status: fixed for settings in format 5; open for a tenant's deletion

- **Found by** an independent model review of [D2R1](D2R1-leading-id-replaces-later-change.md)'s limit.
- **Symptom.** A call with only a request ID, whose time leads by 4 s, is delayed by 4.5 s before its node. It answers 200, and replaces a change that another caller has made meanwhile. The clients and the command line send a version, and are not affected.
- **Cause.** The time in the ID is the call's precondition, and the delay hides its lead ([settings-versions.md](../settings-versions.md)). Such a call has the bytes and the arrival time of a prompt one from a right clock, so a fix must refuse both.
- **Fix.** In format 5, the time counts only in an ID that a refusal has offered. The node marks those with a hash in their last 4 bytes. Any other ID without a version counts as `settings_version=0`, so it makes only a setting's first change.
  Its `condition_failed` offers an ID that replaces the current value.
- **Cost.** A script that changes a setting again with its own ID and no version needs that second call, and the clients of release 0.3 cannot make it. Hence the gate on format 5.
- **Rejected.** Subtracting 5 s from every ID refuses the same scripts, and still lets a lead of 30 s pass after a delay of 30 s.
- **What remains.** A deletion is still ordered by the time in its ID. The clients and `logkv tenant delete --request-id` take their caller's ID, and send no version with it, so that a repeat is safe. The same rule would refuse each second deletion of a name there, so those interfaces need a version first.
- **Tests.** `delay_that_hides_the_lead_of_an_id_lets_no_change_replace_a_later_one`. `test_delayed_deletion_without_settings_version_spares_the_next_tenant` in `tests/known_issues` is an expected failure.
