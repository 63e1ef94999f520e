# S8: a deleted key's name stays in snapshots

Status: fixed

- **Found by** an independent model test of release 0.2 on the running programs.
- **Symptom.** The name of a deleted key that had a time to live is in every later snapshot, against docs/operations.md#erasure-requests.
- **Cause.** Only a timer that fired removed its entries, which contain the key.
- **Fix.** Every 1% of the retention (10 s to 6 h), each indexer scans its timers and removes those whose version is no longer current, with the transaction that
  already removes such a timer when it is due (`logkv-compute/src/expiry/cleanup.rs`). That works in format 2, and for the timers of existing stores.
- **Rejected.** Omitting them from an image: `verify` of every release compares an image with the state before it. Removing them in the delete: it would have to read the key first.
- **Cost.** One lookup for each timer in each pass. The passes take at most half of the time of one task a shard, so millions of timers under a retention of minutes can delay the erasure.
- **Test.** `name_of_deleted_key_leaves_the_bucket_before_its_time_to_live_ends` in the simulator's `index::erasure`.
