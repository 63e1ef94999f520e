# BP2: refused processes were not in the status, and one could claim the epoch

Status: fixed, except for the claims under "What it cannot know"

- **Found by** an independent model test of upgrades and of the cluster secret.
- **Symptom.** `status --check` was healthy beside processes of release 0.3 or with another secret. A standby with another secret claimed the epoch when the holder died, and no node could join it.
- **Cause.** Only the side that opens a connection recorded a refusal, and it cannot report to the sequencer. To a standby, a holder that refuses it looked like the original of a copy, which it must replace.
- **Fix.** The accepting side records both problems too. A client that rejects the server's proof now sends an invalid one, so that the server need not guess from a closed connection.
  A holder that answers a challenge uses this bucket, and is no original. If it also refuses the secret, the standby claims no epoch until another process has, or a node waits at it ([HG21](HG21-standby-ignores-dead-holder-with-other-secret.md)).
- **What it cannot know.** No bucket holds anything of the secret, so a process that starts after the holder's death still claims. So does one whose list verifies the holder's secret but signs with an unknown one, since it sees only a closed connection.
- **Cost.** Nothing authenticates a refused client, so whoever reaches a port can raise these problems for 3 s. They affect no election and no upgrade ([S10](S10-unauthenticated-handshake-blocks-upgrade.md)).
- **Tests.** `standby_with_another_secret_is_reported_and_claims_no_epoch` and `status_reports_a_process_of_another_release_that_connects` in `crates/logkv-sequencer/tests/log/unusable_standbys.rs`.
  `test_sequencer_with_another_secret_claims_no_epoch_after_death_of_holder` in `tests/known_issues` is an expected failure.
