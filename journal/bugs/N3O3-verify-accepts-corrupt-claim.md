# N3O3: `verify` and `backup` accepted a corrupt claim

Status: fixed

- **Found by** an independent model test of the operator's tools.
- **Symptom.** After one bit of an older claim was flipped, every token of that epoch got a 503, while `verify` and `backup` succeeded. `verify` also accepted a missing `snapshots/log/POSITION`, and a missing segment below the floor that was kept for its request IDs.
- **Cause.** `verify` only listed the claims, decoded the checkpoints that existed, and read the log from the floor's snapshots on.
- **Fix.** It decodes every claim, requires an object under `snapshots/log/` once the first segment has expired, and reads the log from the first segment that the state needs. `backup` verifies its copy in the same way.
- **Cost.** One GET for each epoch, and for each segment that is kept only for its request IDs. A corrupt claim fails every backup until it is copied back from an earlier one, as a missing claim already did. `status` still does not read older claims.
- **Test.** The three tests in `crates/logkv-index/tests/index/faults/log_objects.rs`.
