# R2I6: a node that the old sequencer refused was ready

Status: fixed

- **Found by** an independent test of the fixes for copies of a store.
- **Symptom.** In step 2 of an upgrade without writes, a new node answered `/readyz` with 200, and latest gets with 503 after 10 s.
- **Cause.** A node that starts without a sequencer is ready while nothing commits. A refused handshake counted as no sequencer.
- **Fix.** Such a node is unready for 3 s after it has met a process of another release.
- **Test.** `node_is_unready_while_a_sequencer_of_another_release_refuses_it` in `crates/logkv-compute/tests/tokens.rs`.
