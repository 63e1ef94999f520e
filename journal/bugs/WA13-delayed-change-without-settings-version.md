# WA13: a delayed change without `settings_version` replaces a later one

Status: open

- **Found by** an independent model review of [D2R1](D2R1-leading-id-replaces-later-change.md)'s limit.
- **Symptom.** A call with only a request ID, whose time leads by 4 s, is delayed by 4.5 s before its node. It answers 200, and replaces a change that another caller has made meanwhile. The clients and the command line send a version, and are not affected.
- **Cause.** The time in the ID is the call's precondition, and the delay hides its lead ([settings-versions.md](../settings-versions.md)).
- **A second case** needs no wrong clock. Two callers are refused and get IDs. One repeats within 1 s, and the other's later repeat replaces that change, since `propose_settings_request` dates a change up to 1 s early.
- **Failed attempt** (d63d686c, reverted). The delayed call has the bytes and the arrival time of a prompt one from a right clock, so a fix must refuse both. In format 5, only the time in an ID that a refusal had offered counted, and any other ID meant `settings_version=0`.
  An independent model test found four regressions in plain use. The worst: the repeat that `outcome_unknown` asks for has the ID but not the version, so it got `condition_failed`, and the first attempt then committed. Scripts that follow the manual of 0.4 were refused too, and neither deletions nor the second case were fixed.
- **Rejected.** Subtracting 5 s from every ID refuses the same scripts, and still lets a lead of 30 s pass after a delay of 30 s.
- **Not tried.** Carrying the version inside the request ID, so that all attempts have one precondition.
- **Test.** `test_delayed_change_without_settings_version_does_not_replace_later_change` in `tests/known_issues`, an expected failure.
