# H9: the store stops while the first name server is down

Status: fixed

- **Found by** independent testing of release 0.2 on the running programs.
- **Symptom.** With the first of two name servers down, the sequencers lose the bucket, writes and latest reads stop, and no failover completes. Other programs connect within 5 s.
- **Cause.** Each lookup takes 5 s, inside fixed connect timeouts, and no address is kept (`logkv-log/src/wire/handshake.rs`, `logkv-storage/src/client.rs`, `logkv-client/src/transport/connector.rs`).
- **Fix.** One resolver for each process (`logkv-runtime/src/resolver.rs`), which the bucket's HTTP client uses too. A name has one lookup at a time, which outlives its callers.
  Once it has taken 100 ms, they use the previous answer. A lookup that fails discards that answer.
  The Python client had the same mistake, and has the same fix for each client.
- **Rejected.** Longer connect timeouts would delay every failover. A cache with a lifetime would keep a moved name's old address although its name server works.
- **Cost.** While lookups are slow, the first connection to a name waits for a whole lookup, and an address that has changed is used for one more.
- **Tests.** `lookup_that_outlasts_its_callers_answers_later_ones_until_the_next_ends` and `test_lookup_outlives_its_caller_and_answers_while_the_next_is_slow`.
