# N3C4: `history_expired` for a time lacked `earliest_time`

Status: fixed

- **Found by** an independent model test of the core. A checked history hit the second case once in 68,000 calls.
- **Symptom.** The field was missing for `through_time`, and for any time that the floor passed between its resolution and the read.
- **Cause.** `through` bypassed `resolve_tenant_point` ([N3C3](N3C3-replay-through-gap-names-expired-floor.md)), and the later check of the floor knows only the txid.
- **Fix.** A read, a replay or a watch whose lowest point is a time adds the floor's time to that error, in `add_earliest_time`.
- **Test.** `error_for_a_time_below_the_floor_has_the_earliest_time` in `crates/logkv-server/tests/isolation/open_streams.rs`.
