# HG98: a starting node stays unready after a last claim without a segment

Status: open

- **Found by** an independent model test of the fix of [HG74](HG74-node-unready-while-recoveries-fail.md), on the running programs. 26f06ec8 has it too.
- **Symptom.** The PUTs under `log/` fail until one claim has no segment, and then all PUTs fail. A node that starts then answers `/readyz` with 503 for the whole outage, although it serves reads at a txid.
- **Cause.** The node leaves the bucket's request rate to the recovery that such a claim implies. It takes only later claims as proof that the recovery has failed, and none can be created.
- **Not tried**, for lack of time. A timeout would also end the wait for a long recovery that needs the request rate. The sequencer could instead tell the waiting nodes that its recovery has failed, which changes the wire protocol.
- **Test.** `test_starting_node_becomes_ready_after_last_claim_without_segment` in `tests/known_issues` is an expected failure.
