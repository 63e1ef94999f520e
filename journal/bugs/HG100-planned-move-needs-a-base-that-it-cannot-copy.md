# HG100: a planned move failed for a new base that it did not need

Status: fixed

- **Found by** the simulator, in `--promotions` seed 22000058.
- **Symptom.** Three runs failed after 140 s each with "the cluster deleted objects before they were copied, in each of 50 rounds". The source then expired a segment, which is [DL37](DL37-planned-move-stops-copying-the-log.md).
- **Cause.** After an outage the base was over 30 s old. The seed's indexers delete a replaced manifest after 300 ms, and a round read the manifests 1.5 to 2 s after their state. A round with a base rebuilds missing deltas, but no missing manifest.
  With the default delay of 5 s, that takes a round trip of about 0.5 s, by estimate.
- **Fix.** The move keeps the old base if that is checked, as it already did when it could not take the copy over. The log has every write.
- **Rejected.** Rebuilding such a shard from its snapshots, as a first copy does. That reads the whole retained log, which is more than the cluster's start from the old base reads.
- **Cost.** The move still spends its 50 rounds, and the cluster then indexes the log since the old base. `backup --incremental` still fails under those conditions. The fix was not tried on the running programs.
- **Test.** `planned_move_keeps_the_base_if_the_source_deletes_each_manifest_before_it_is_read`. The seed passes.
