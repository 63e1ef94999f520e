# M1: an incomplete backup opens as an empty store

Status: fixed

**Found by** an independent test of the operator's tools, which killed `backup` while it copied layers.

**Symptom.** A cluster on the destination created a new store, answered 404 for every key and acknowledged writes. The backup could then no longer be continued.

**Cause.** "No process opens a root without `store`" was false: a sequencer creates that object unless it finds an object of the log, and a backup copies layers first.

**Fix.** Sequencers, nodes and `backup` refuse a root that has a backup's first marker and lacks `backup-complete`, which follows the verification. No store is created over a layer either,
which covers other tools' copies. See [store-identity.md](../store-identity.md).

**Cost.** Two HEADs at each start, beside the other requests, and three listings when a store is created.

**Tests.** `backup_that_fails_in_any_phase_does_not_open_until_it_is_continued` and `no_store_is_created_over_layers` in `crates/logkv-index/tests/index/backups.rs`.
