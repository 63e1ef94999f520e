# N3O6: a running node stays ready while a sequencer of another release refuses it

Status: fixed

- **Found by** an independent model test of the operator's tools, on the running programs.
- **Symptom.** After step 3 of a rollback, while nothing committed, the refused nodes answered `/readyz` with 200 and latest gets with 503 after 10 s. A load balancer kept them until step 4 or the next commit.
- **Cause.** The fix of R2I6 covered only a starting node. The readiness of a node with complete routes ignored the refusal.
- **Fix.** A node without a sequencer is unready while a process of another release refuses it.
- **Cost.** A load balancer no longer sends it reads at a txid either, which it could serve.
- **Test.** `node_is_unready_while_a_sequencer_of_another_release_refuses_it` in `crates/logkv-compute/tests/tokens.rs`.
  Without the fix, it fails because the running node is ready.
