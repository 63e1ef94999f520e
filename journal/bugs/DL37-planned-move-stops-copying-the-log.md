# DL37: nothing copied the log while a planned move copied a new base

Status: fixed

- **Found by** the simulator, in `--promotions` seed 22000058, and by an independent model test of that lead on the running programs.
- **Symptom.** On a slow link, the copy's index was over 30 s behind, so `promote` took the copy over. The follower ran, but the loss of the region a minute later cost 840 acknowledged writes.
  With a retention of 10 s, the source expired a segment instead, and the copy needed an empty root. `backup --incremental` beside a follower had the same effect.
- **Cause.** A backup copies the log only up to the state of its current round. The displaced follower stopped copying once any run had lasted for 10 s ([HG51](HG51-interrupted-promotions-stall-follower.md)), as if that run were a follower.
- **Fix.** A run that is no follower sets 16 bits of its `run_id`, and a standby keeps copying the log beside such a run. The same script then lost 0 of 1,991 writes, and the move with a retention of 10 s succeeded.
- **First attempt.** A standby that kept copying whenever the retention was below 10 minutes made the seed pass, but left the loss of writes with any longer retention.
- **Rejected.** A standby that resumes whenever the records' `complete_time` lags: on a saturated link it would compete with a live follower. A backup that polls the source itself: it covers neither its own kill nor the 10 s after its end.
- **Cost.** Both processes download the segments between two rounds. The standby appends no record, so `logkv_copy_lag_seconds` still grows during a long round, and nodes on the copy still refuse reads after 20 s.
  A follower of an earlier release ignores the bits, and a run of one does not set them.
- **Test.** `standby_copies_the_log_beside_a_lasting_backup_but_not_beside_a_follower`.
