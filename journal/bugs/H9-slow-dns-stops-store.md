# H9: the store stops while the first name server is down

Status: open

- **Found by** independent testing of release 0.2 on the running programs.
- **Symptom.** With the first of two name servers down, the sequencers lose the bucket, writes and latest reads stop, and no failover completes. Other programs connect within 5 s.
- **Cause.** Each lookup takes 5 s, inside fixed connect timeouts, and no address is kept (`logkv-log/src/wire/handshake.rs`, `logkv-storage/src/client.rs`, `logkv-client/src/transport/connector.rs`).
- **Test.** `test_store_runs_while_first_name_server_is_down` in `tests/known_issues/test_infrastructure_faults.py`, an expected failure.
