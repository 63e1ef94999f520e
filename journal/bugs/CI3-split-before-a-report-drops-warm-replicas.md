# CI3: failing seeds of splits, clock steps and copies

- **Found by** an independent run of 2,000 new simulator seeds on release 0.4. The seed numbers hold for 63423c1d, where each was repeated with and without its fix. Other failing seeds are in the entries of their bugs.

## 7400010 with `--rollouts`: a split dropped the warm replicas

Status: fixed

- **Symptom.** One second after a store's creation, a shard with layers had only cold replicas, without any fault.
- **Cause.** A split's children count their parent's replicas as warm, unless the parent is empty. That was judged by the size that the nodes report, which lags the first flush. The status and the check use the committed size.
- **Fix.** The split reads the committed size, from a child's summary. The coordinator's own copy of the parent is only as recent as the last view, so it could miss the flush too.
- **Cost.** None.
- **Test.** `split_before_the_report_of_a_first_flush_keeps_the_warm_replicas`, which fails with the reported size.

## 9000418 and 9000895: an expired segment stayed

Status: fixed in the check

- **Cause.** The store was created while the bucket's clock was an hour behind. Its correction is a forward step, which the commit clock holds back for 177 s. Writes with request IDs from the true time commit meanwhile,
  and their segments must stay until those IDs expire, or a retry would be applied twice. The check allowed 80 s from the end of the faults.
- **Fix.** Only if the log has such an ID, the 80 s start when the status no longer reports the step, which must be within 380 s. Both seeds then ended within 8 s of the step.
- **Test.** `segment_with_a_request_id_from_beyond_a_held_step_is_deleted_once_the_step_is_followed`.

## 9300170 with `--copies`: the copy got no base

Status: fixed in the check

- **Cause.** The 60 s for a first base ran while the followers were still paused, killed and cut off. They restarted or took over five times in it, on a source with over 10 shards of tiny files and a slow bucket.
- **Fix.** No follower gets a new fault during that wait, as in the other checks of progress. The limit is unchanged, and the faults resume afterwards.

## 11100048 with `--takeovers`, at b097b8cd: a commit time led by 0.59 s

Status: fixed in the check

- **Cause.** The sequencer was paused for 19 s, ran for 12 ms, and was paused for 16 s. Its monotonic clock may drift by 2%, and the commit clock corrects that only while it runs. The tolerance of 500 ms allowed for one pause.
- **Fix.** The tolerance is 100 ms, and 2% of the paused time that no equally long idle time has followed. That is less than before, unless that time exceeds 20 s.
- **Test.** `drift_during_consecutive_pauses_is_corrected_afterwards`.

## 11400045 with `--promotions`, at b097b8cd: the source had a higher txid than its promoted copy

Status: fixed in the schedule

- **Cause.** The source's bucket should fail every request until its clients have stopped, since the txids of two running stores are in no order. But the oldest matching fault decides a request, and one that delayed every response
  masked the outage. The unfenced source began an epoch 6 s after the copy did, and acknowledged a write.
- **Fix.** An outage takes precedence. The check is unchanged.
- **Test.** `source_commits_nothing_during_an_outage_that_overlaps_an_earlier_fault`.

## 11400432 with `--promotions`, shortly before f97e8023: no promotion succeeded

Status: the seed passes on 7f54620e. Seed 24000304 had the same symptom through an error of the schedule, which is fixed

- **Symptom.** Every later run refused to promote, because the source had expired a segment that the copy lacked. The source was never fenced, and nothing was lost.
- **Cause, from the logs.** At 62.6 s, a run took the copy over from the follower, which then stood by. That run did not reach the fence, and the next failure was reported at 80 s. With a retention of 5 s, the source had deleted the segment at 76.7 s.
- **Seed 24000304.** The schedule paused the follower from 32.5 to 49.1 s, and the retention was 5 s. The refusal is the documented result.
- **Fix.** The schedule keeps its pauses. Only after one that exceeds the retention, it accepts that refusal, and checks that the source has expired the copy's next segment, has no terminal claim, and stays live.

## 23000133 with `--rollouts`, at 7f54620e: a shard was cold in its store's first second

Status: open, as a [lead](../leads.md)

- **Symptom.** 1.2 s after a store's creation, without any fault, a shard with 10 kB of layers had only a cold replica. No request failed.
- **Cause, from the logs and from reading.** The first node had flushed the shard, but had not yet reported it as warm or as non-empty. The plan for the second node therefore moved it at once, as an empty shard.
- **Not done.** As with 7400010, the plan should read the committed size. A flush that commits just after such a move would still fail the check.

## The seeds that failed on release 0.4

On 7f54620e, these pass: 9200007, 9200012, 9200023, 9200080, 9200087, 9200099 and 9200184 with `--promotions`, 7400010, 9100131 and 9100192 with `--rollouts`, 9300170 with `--copies`, and 9000380, 9000418 and 9000895.
A seed's schedule changes with the code, so the regular tests of their bugs are the evidence.
