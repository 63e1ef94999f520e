# HG98: a starting node stays unready after a last claim without a segment

Status: fixed

- **Found by** an independent model test of the fix of [HG74](HG74-node-unready-while-recoveries-fail.md), on the running programs. 26f06ec8 has it too.
- **Symptom.** The PUTs under `log/` fail until one claim has no segment, and then all PUTs fail. A node that starts then answers `/readyz` with 503 for the whole outage, although it serves reads at a txid.
- **Cause.** The node leaves the bucket's request rate to the recovery that such a claim implies. It takes only later claims as proof that the recovery has failed, and none can be created.
  Its handshake may fail too, since a process that has held no epoch has no spare objects ([R2I3](R2I3-node-cannot-join-while-puts-fail.md)), and that also counted as a sequencer that may be active.
- **Fix.** Every 8 s, such a node asks the claimant whether it holds the epoch. It opens a feed connection, which every release closes at once for an epoch that it does not hold, so the wire protocol is unchanged.
  If two consecutive checks find the same newest claim without a segment and a holder, readiness depends on the bucket's log alone, until a segment or another claim appears.
- **Failed attempts.** One check: a slow recovery that times out looks the same until its next claim, and `starting_node_is_unready_while_a_sequencer_recovers_the_log` failed.
  Ending only the wait for the recovery: the running programs stayed unready, because of the handshake.
- **Rejected.** A timeout would also end the wait for a long recovery that needs the request rate.
- **Cost.** The node is unready for about 20 s. Each check takes about three requests and one connection. A node that cannot complete a handshake with the claimant takes a recovery of over 16 s for a failed one, and reads the log beside it.
- **Test.** `node_becomes_ready_once_claims_fail_after_one_without_a_segment` in `crates/logkv-compute/tests/tokens.rs`, which failed without the fix.
