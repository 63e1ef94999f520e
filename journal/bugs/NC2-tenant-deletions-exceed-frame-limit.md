# NC2: no node can join after about 870,000 deleted tenant names

Status: open

- **Found by** independent testing of release 0.2 on the running programs.
- **Symptom.** After 900,000 deletions of names of 63 bytes, a restarted node never becomes ready and logs no cause. Gets are `unavailable`, also after a restart of every process. With 800,000 it is ready within 3 s. By reading, tenant limits and revoked tokens count toward the same size.
- **Cause.** `SequencerMessage::Welcome` holds all settings in one frame, and the receiver refuses a frame above 64 MiB (`logkv-log/src/wire/channel.rs`). `StoreSettings::tenants` keeps 77 bytes for each such name forever, and the sequencer accepts a change at any size. `Reply::ControlState` has the same limit.
- **Test.** `test_node_joins_after_many_tenant_deletions` in `tests/known_issues/test_administration.py`, an expected failure.
