# N2C6: a revoked token's watch stayed open on an idle store

Status: fixed

- **Found by** an independent model test of the running programs.
- **Symptom.** On a node that was no replica, the watch kept getting `progress` events, and used up its tenant's `watch_count`.
- **Cause.** A watch checks its token when it receives a batch. A replica repeats an idle progress mark every 2 s, but an upstream watch drops one that does not advance.
- **Fix.** The relay repeats its own mark every 2 s.
- **Test.** `revocation_ends_a_watch_of_an_idle_store_on_a_node_that_is_no_replica` in `crates/logkv-server/tests/isolation`.
