# HG26: release 0.4 kept running on a copy of a store in format 5

Status: partly fixed; the rest needs a change of the previous release

- **Found by** an independent model test of the operator's tools.
- **Symptom.** After `upgrade-format 5`, a follower of 0.4 called the usage archives corrupt and stored no more bases, with a lag near 0. The processes of 0.4 on the copy stayed ready, and exited once `promote` had fenced the source.
- **Cause.** Only the claims named version 5, and these processes do not check a claim. Every envelope had version 4.
- **Fix.** The envelope has version 5, with an unchanged body, in the segment that logs the upgrade, in each later checkpoint and base, and in the records of a copy with such a base.
  The follower of 0.4 exits at that segment. A node of 0.4 on the copy loses its lease, and a sequencer of 0.4 logs the version and cannot start again.
  The record `Opened` keeps version 4, since that sequencer would otherwise wait for ever instead of exiting.
  A planned move refuses before the fence if the source has format 5 and a follower of 0.4 has written the newest base. The upgrade steps name the standby region.
- **What 0.4 does not allow.** Its waiting sequencer retries every error of the record, so only a promotion ends it, and it stays ready, as does its node. Neither leaves an object while it waits, so `promote` cannot detect them beside a follower of this release.
- **Proof.** In 63423c1d, `wait_for_promotion` reads only the newest record, is ready meanwhile, and repeats every error. It returns only if the root has no record, or the newest has format 4 and the status `Backup` or `Opened`.
  A node's `follow_copy` has the same condition. So a follower can end them only with such a record, and every process of format 5 reads the same name.
  - With a base, that record opens the copy for the sequencers of this release, without a fence.
  - Without a base, it ends release 0.4, but also makes every released process of format 5 refuse the copy as incomplete, `promote` included. The true records would need another prefix, which is a new format.
  - `promote` cannot refuse in their place: while they wait, both only list and read, so the bucket is the same with and without them.
- **Remedy.** Upgrade the standby region before `upgrade-format 5`, as the upgrade steps say. After a promotion, starting this release there loses nothing.
  `test_sequencer_of_release_0_4_exits_on_copy_of_format_5` in `tests/known_issues` is the expected failure.
- **Cost.** A follower of 0.4 that was not upgraded stops copying at the upgrade.
- **Tests.** `objects_that_release_0_4_polls_have_the_version_of_the_store` and `planned_move_in_format_5_is_refused_until_the_follower_of_release_0_4_is_replaced`.

## Verdict of an independent model review

**The proof matches the code of 63423c1d, but excludes only a fix within today's format 5.** No attempt at the rest was made.
**A fix is left to try,** which the proof itself names: the newest object under `copy/records/` is a record `Backup` of format 4 without a base, which ends release 0.4, and the true records have another prefix.
Its cost is a change of the format, after which the earlier commits of 0.5.0 refuse such a copy. That may not be worth it, but it is a cost and no impossibility.

**That fix was not built.** Every reader of a record would need both prefixes. A process of an earlier commit of 0.5.0 on the copy would read the record without a base and refuse the copy, so the standby region could not upgrade one process at a time.
A paused follower of those commits would append after that record, and no longer be fenced by the compare-and-swap of the true records. The bug loses no write, and such a change could.

## Release 0.6

Release 0.4 no longer runs beside this one, but the fault is not in the write path of format 4. Release 0.5 has the same loop, so its processes on a copy stay ready after `upgrade-format 6`.
The expected failure now runs that release. The remedy is unchanged: upgrade the standby region first.
