# H14: the larger side of a partition stays down

Status: open

- **Found by** independent testing of release 0.2 on the running programs.
- **Symptom.** Nodes that restart during a partition never find the standby, so the side with most nodes commits nothing. While the bucket's deletions fail, partitioned sequencers depose each other 23 times a minute.
- **Cause.** Standbys' addresses arrive only in a view (`logkv-log/src/feed/control.rs`). Deleting the challenge is the holder's only answer to it.
- **Test.** `test_nodes_that_restart_in_partition_find_standby` in `tests/known_issues/test_partitions.py`, an expected failure. It shows the restart.
