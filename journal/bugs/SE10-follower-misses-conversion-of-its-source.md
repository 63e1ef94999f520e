# SE10: a follower kept following a source that had become a copy

Status: fixed

- **Found by** one failure of `test_follower_stops_when_its_fenced_source_becomes_a_copy`, under load. The follower neither exited nor logged anything.
- **Cause.** From reading: the follower checks its source's role when a poll finds a later epoch. A round that read the source's state first raised the target itself, so no poll found one. The copy then passed for current behind a source that may lag.
- **Fix.** A round makes the same check before it raises the target to a later epoch.
- **Test.** That test, which meets the race only by chance. The stand-in cannot delay the poll's listing without the round's, so no test forces it.

Release 0.6 [converts no source](../fenced-roots.md), so this check and its test are deleted.
