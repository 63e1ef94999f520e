# R2K1: one `create_token` created several tokens

Status: fixed

- **Found by** an independent test of the clients' fixes.
- **Symptom.** Through an endpoint that the topology does not list, a call during a pause of the sequencer created 2 to 5 tokens.
- **Cause.** The clients hedged every admin call, and this one has no request ID.
- **Fix.** Neither client hedges it.
- **Cost.** If a proxy sends it to a silent node, it ends with `outcome_unknown`. As in release 0.2, a repeat after a failed attempt can leave a listed token that nobody has.
- **Test.** `slow_creation_of_a_token_creates_one_token` in `crates/logkv-server/tests/isolation/client_paths.rs`, and Python's `test_slow_creation_of_a_token_is_not_repeated`.
