# A shard's list of snapshots grows with the retained history

Status: fixed

- **Found by** a model that read the code of release 0.3.
- **Symptom.** None was seen on the running programs. A shard that overwrites 10 MB/s writes an image every 26 s, which by estimate makes a list of 300,000 entries and 17 MB in 90 days.
- **Cause.** The feed sent the shard's whole state with each new manifest, although a replica reads only the newest snapshot.
- **Fix.** The feed sends only that entry. `replica_gets_only_the_newest_snapshot` in `crates/logkv-sequencer/tests/log/feed.rs` shows it.
- **Not changed.** Checkpoints and the collector's control state still hold the list, which costs time and breaks no promise. Listing fewer images would be unsafe: an indexer of an earlier
  release deletes an image once the floor passes the next, whether or not that one is listed, and a rebuild starts from the oldest listed one.
