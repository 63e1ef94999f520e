# SE10: a follower kept following a source that had become a copy

Status: fixed

- **Found by** one failure of `test_follower_stops_when_its_fenced_source_becomes_a_copy`, under load. The follower neither exited nor logged anything.
- **Cause.** From reading: the follower checks its source's role when a poll finds a later epoch. A round that read the source's state first raised the target itself, so no poll found one. The copy then passed for current behind a source that may lag.
- **Fix.** A round makes the same check before it raises the target to a later epoch.
- **Test.** That test, which meets the race only by chance. The stand-in cannot delay the poll's listing without the round's, so no test forces it.

## The check outlives the conversion

Release 0.6 [converts no source](../fenced-roots.md), so the check was deleted. An independent model test then let `logkv backup --incremental` of 0.5 convert the source of a running follower.
The follower kept its lag near 0, and a node on its copy accepted a token 45 s after its revocation. An emptied root that becomes a copy has the same effect, without 0.5.
The check is restored. `follower_ends_when_its_fenced_source_becomes_a_copy` covers both triggers at 18 delays, on virtual time.
