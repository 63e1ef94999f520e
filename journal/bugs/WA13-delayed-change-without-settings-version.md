# WA13: a delayed change without `settings_version` replaces a later one

Status: fixed

- **Found by** an independent model review of [D2R1](D2R1-leading-id-replaces-later-change.md)'s limit.
- **Symptom.** A call with only a request ID, whose time leads by 4 s, is delayed by 4.5 s before its node. It answers 200, and replaces a change that another caller has made meanwhile. The clients and the command line send a version, and are not affected.
- **Cause.** The time in the ID is the call's precondition, and the delay hides its lead ([settings-versions.md](../settings-versions.md)).
- **A second case** needs no wrong clock. Two callers are refused and get IDs. One repeats within 1 s, and the other's later repeat replaces that change, since `propose_settings_request` dates a change up to 1 s early.
- **Failed attempt** (d63d686c, reverted). The delayed call has the bytes and the arrival time of a prompt one from a right clock, so a fix must refuse both. In format 5, only the time in an ID that a refusal had offered counted, and any other ID meant `settings_version=0`.
  An independent model test found four regressions in plain use. The worst: the repeat that `outcome_unknown` asks for has the ID but not the version, so it got `condition_failed`, and the first attempt then committed. Scripts that follow the manual of 0.4 were refused too, and neither deletions nor the second case were fixed.
- **Rejected.** Subtracting 5 s from every ID refuses the same scripts, and still lets a lead of 30 s pass after a delay of 30 s.
- **Fix of the second case.** A change is dated at its acceptance, so an ID's time is compared with the time that is the setting's version, as for deletions. The 1 s had allowed for `logkv-time-us`, which was a node's wall clock
  while that was within 1 s of the sequencer's. The header, the IDs that a node offers and a call's arrival now come from the node's estimate of the sequencer's clock. The sequencer answers no sooner than 1 ms, an ID's resolution, after its decision.
- **Not built: a version in the ID's random bits.** A version is a time, so the ID's time now carries it, for all attempts alike. Separate bits would take 52 of the 74, and would leave the second case open for IDs that callers create from the header.
- **Cost.** Of two concurrent calls for one setting that have only IDs, the second gets `condition_failed`, as the manual states; within 1 s, it had often been applied. So does a call whose ID is from a lagging clock, or from the header
  of a node of release 0.4 with one, if it follows a change within that lag. The error offers an ID. The clients and the command line send a version, and are not affected.
- **Tests.** `delayed_change_replaces_none_that_was_sent_later_with_an_older_id` and `consecutive_changes_with_ids_from_the_store_time_are_applied` in `delayed_attempts.rs`.
- **Regression.** The header stepped back at a handoff: [WA63](WA63-store-time-steps-back-at-handoff.md). It still can if the bucket's clock steps back before all sequencers restart, which the proof below does not cover.

## No fix exists for a caller's own leading ID

Take a change, or a deletion, that commits at time C, and two runs with times S < C < T:

1. A caller reads T from `logkv-time-us`, creates an ID with that time and random bits, and sends its call at T. It follows the manual of 0.4, so the call must be applied.
2. A caller whose clock leads by T - S creates the same ID at S, and the network delays its call until T. It must be refused. The response with the header goes to another caller.

The store sends and receives the same bytes at the same times in both, so it decides alike. It can refuse both, as d63d686c did, which ends every script that creates its own IDs, or apply both.
It applies both, since only the second caller departs from the manual. A margin M for every ID refuses the first call if T - C < M, and applies the second otherwise. `settings_version`, an offered ID, or the header's time avoids the case.

`test_delayed_change_without_settings_version_does_not_replace_later_change` in `tests/known_issues` is an expected failure.

## Verdict of an independent model review

**The proof covers all that remains,** and a real attempt has failed too (d63d686c). `propose_settings_request` dates a change at its acceptance or later, so only an ID whose time follows that change can replace it.
Such a call equals one that the manual of 0.4 requires the store to apply, and that manual stated this limit.

## Release 0.6

Every change needs `settings_version`, and the sequencer no longer reads the time in a request ID to order changes ([settings-versions.md](../settings-versions.md#the-version-is-required)).
`delayed_change_replaces_no_later_one_whatever_the_time_of_its_id` replaces the expected failure. While a sequencer of 0.5 is active, a call through a node of 0.5 still has this fault.
