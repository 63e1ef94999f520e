# WA13: a delayed change without `settings_version` replaces a later one

Status: open

- **Found by** an independent model review of [D2R1](D2R1-leading-id-replaces-later-change.md)'s limit.
- **Symptom.** A call with only a request ID, whose time leads by 4 s, is delayed by 4.5 s before its node. It answers 200, and replaces a change that another caller has made meanwhile. The clients and the command line send a version, and are not affected.
- **Cause.** The time in the ID is the call's precondition, and the delay hides its lead ([settings-versions.md](../settings-versions.md)).
- **Test.** `test_delayed_change_without_settings_version_does_not_replace_later_change` in `tests/known_issues`, an expected failure.
