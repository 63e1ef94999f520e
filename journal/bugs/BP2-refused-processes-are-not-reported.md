# BP2: refused processes were not in the status, and one could claim the epoch

Status: fixed

- **Found by** an independent model test of upgrades and of the cluster secret.
- **Symptom.** `status --check` was healthy beside processes of release 0.3 or with another secret. A standby with another secret claimed the epoch when the holder died, and no node could join it.
- **Cause.** Only the side that opens a connection recorded a refusal, and it cannot report to the sequencer. To a standby, a holder that refuses it looked like the original of a copy, which it must replace.
- **Fix.** The accepting side records both problems too. A client that rejects the server's proof now sends an invalid one, so that the server need not guess from a closed connection.
  A holder that answers a challenge uses this bucket, and is no original. If it also refuses the secret, the standby claims no epoch until another process has, or a node waits at it ([HG21](HG21-standby-ignores-dead-holder-with-other-secret.md)).
- **Second fix.** A process that started after the holder's death still claimed, as did one that verified the holder's secret but signed with an unknown one. The holder now stores 16 bits of a hash of each secret.
  If the two would refuse each other, the process waits for a node in the same way, so a cluster with a new secret needs no override. It is an object of its own: release 0.4 cannot decode a longer claim, and a backup must lack it.
  A holder of release 0.4, or one that died before this PUT, leaves none, and is replaced as before.
- **Regression of the first fix.** A node on a backup with another secret connects to the source's sequencer, which reported it for ever. A refused process now tells the server only if its bucket has the newest claim's fingerprints.
  Another tool's copy has them, so its nodes are still reported until its sequencer has claimed.
- **Cost.** One GET before a process first claims or stands by. Nothing authenticates a refused client, so whoever reaches a port can raise these problems for 3 s. They affect no election and no upgrade ([S10](S10-unauthenticated-handshake-blocks-upgrade.md)).
- **Tests.** `standby_with_another_secret_is_reported_and_claims_no_epoch` and `status_reports_a_process_of_another_release_that_connects` in `crates/logkv-sequencer/tests/log/unusable_standbys.rs`.
  Also `sequencer_that_starts_after_the_death_of_the_holder_claims_only_with_its_secret`, `cluster_restarts_with_a_new_secret` and `node_with_another_secret_is_reported_unless_it_uses_a_backup`.
