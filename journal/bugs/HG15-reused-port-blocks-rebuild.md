# HG15: `rebuild-index` failed while another program had the last sequencer's port

Status: fixed

- **Found by** an independent model test of the operator's tools. It fits the one failure of `stopped_cluster_is_rebuilt_from_snapshots_after_its_log_was_deleted`, whose output was lost.
- **Cause.** Any listener that did not prove to be another store's sequencer was taken for the store's own.
- **Fix.** The listener must prove that it is the store's. Otherwise the command starts a sequencer, which challenges the holder in the bucket, and so deposes no live one.
  The claim of `logkv promote` has no address, which the command took for an unreachable one; that is fixed too.
- **A mistake in the fix.** It first required the whole handshake, which the store's own sequencer fails on a full bucket. `handshake_tells_a_clone_from_its_original_while_one_is_full` showed it.
- **Test.** `stopped_cluster_is_rebuilt_while_another_program_has_its_sequencers_port` in `tests/cluster/maintenance.rs`, and `tests/python/test_rebuild_of_copy.py`. Both failed without the fix.
