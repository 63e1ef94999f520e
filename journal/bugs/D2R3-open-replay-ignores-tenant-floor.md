# D2R3: an open replay delivered history below its tenant's floor

Status: fixed

- **Found by** reading, and reproduced in virtual time.
- **Symptom.** A replay or a watch's catch-up that was read slowly delivered transactions 20 s after they had expired.
- **Cause.** The tenant's floor was checked only at the start.
- **Fix.** From 10 s after the start, a batch with an expired transaction is `history_expired`. Checking at once would fail replays that start at a floor which moves every second.
- **Cost.** A replay that is slower than a short retention now fails.
- **Test.** `replay_and_catch_up_deliver_nothing_that_has_expired_since_they_started` in `crates/logkv-server/tests/isolation`.
