# R2S4: a client with 30 ms more latency still never wins a new key

Status: fixed

An independent review of the fix of [P5](P5-nearest-client-wins-condition.md) measured 0 wins in 100 rounds on the running programs, against 30 with 5 ms more latency.

- **Cause.** A new key has no failed condition, so its draw always spanned 25 ms.
- **Fix.** Once a condition on an absent key fails because of a write after its snapshot, the tenant's next 8 writes with such a condition draw within 100 ms. Each further race renews that.
- **Rejected.** 100 ms for every new key would delay the tenants that never race. Counting every failed condition would delay those that only test for an old key.
- **Cost.** Those writes wait 50 ms on average, instead of 12.5 ms.
- **Test.** `client_with_30_ms_more_latency_wins_some_new_keys_and_later_writes_wait_no_longer` in the log's tests.
