# D2R2: a proxied write could commit after `invalid_argument` for its future ID

Status: fixed

- **Found by** reading the refusals of the sequencer.
- **Symptom.** A proxy's repeat is refused because its ID is over 5 s ahead. The first attempt, which a stalled node holds, is valid once that time has come.
- **Cause.** The refusal depends on the time, and only a node's or a client's own repeats turned it into `outcome_unknown`.
- **Fix.** A proxied change whose ID leads by up to 60 s gets `outcome_unknown`, with the cause. Its retry succeeds once the ID is valid.
- **Rejected.** Logging the refusal: a restarted sequencer finds a request's records by the time in its ID, which is after their segment. The refusal is also wrong just after a clock step, when a retry must succeed.
- **Limit.** A larger lead stays `invalid_argument`, since it needs a corrected clock and no retry. It is part of what remains of [L10](L10-proxy-repeat-refused.md) if a node also stalls for that long.
- **Test.** `refusal_of_a_proxied_write_is_definite_only_if_no_other_attempt_can_commit` in `crates/logkv-server/tests/isolation`.
