# N3O6: a running node stays ready while a sequencer of another release refuses it

Status: open

- **Found by** an independent model test of the operator's tools, on the running programs.
- **Symptom.** After step 3 of a rollback, while nothing commits, the refused nodes answer `/readyz` with 200 and latest gets with 503 after 10 s. A load balancer keeps them until step 4 or the next commit.
- **Cause.** The fix of R2I6 covers only a starting node. In `crates/logkv-compute/src/lifecycle.rs`, the readiness of a node with complete routes ignores `has_met_other_release`.
- **Fix.** None was attempted, for lack of time. The node knows the cause: `logkv_problems{kind="protocol_version"}` is 1.
- **Test.** `test_running_node_is_unready_while_sequencer_of_another_release_refuses_it` in `tests/known_issues`, an expected failure.
