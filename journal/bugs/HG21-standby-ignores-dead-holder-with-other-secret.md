# HG21: standbys never replaced a dead holder that had another secret

Status: fixed

- **Found by** an independent model test of the fix of [BP2](BP2-refused-processes-are-not-reported.md).
- **Symptom.** A host with a wrong secret started first, and was stopped later. No other sequencer claimed an epoch until one was restarted. That was a regression against release 0.4.
- **Cause.** Once the holder had answered a challenge and refused the secret, `wait_for_failure` waited only for a later claim. It also stopped its challenges, through which nodes find a standby.
- **Fix.** The standby keeps challenging, and the usual rules apply while a node waits at it. Only a node with its secret can, so a lone standby with a wrong one still claims nothing.
- **Cost.** A refused standby creates up to five challenges a second, as in 0.4.
- **Test.** `standby_with_waiting_nodes_replaces_a_dead_holder_that_had_another_secret` in `crates/logkv-sequencer/tests/log/unusable_standbys.rs`.
