# M13: `upgrade-format` was accepted beside an old standby

Status: fixed

- **Found by** an independent test of the operator's tools.
- **Symptom.** After a handoff, a sequencer of 0.1 kept connecting to the previous holder. The status was healthy, and the upgrade was accepted.
- **Cause.** The active sequencer knew only its own connections, and none of a standby's problems.
- **Fix.** Each standby reports its problems, and whether it meets another release. The upgrade also waits until the epoch is 3 s old, so that old processes have found it.
- **Test.** `status_has_the_problems_of_a_standby_until_they_end`.
