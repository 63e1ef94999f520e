# A replaced control connection gets heads without views

Status: fixed

- **Found by** the simulator's seed 101, after a change of timing.
- **Symptom.** Just after a takeover, a node answered a read at a txid in the new gap.
- **Cause.** The sequencer served a connection that the node had abandoned after the current one, which then got no views. It was closed only at its next report, and answered barriers until then.
  Deletions of tenants and revocations could be missed for that second too. The cause was inferred from the run's log and the code.
- **Fix.** A connection is closed when it is replaced, under the lock that also publishes views.
- **Test.** `barrier_on_a_replaced_connection_misses_no_change_of_the_settings`.
