# D2R6: a paused claimant stopped a node of the older epoch

Status: fixed

- **Found by** reading, and reproduced in virtual time. No data was lost.
- **Symptom.** A node reported that the bucket had lost its log, and refused every request until it was restarted.
- **Cause.** A claimant listed the log's end, and was paused for longer than the retention. The holder committed a few more segments, and a third sequencer later deleted them.
  The claimant then sealed their empty slots, and announced that earlier end to a node that had been paused too.
- **Fix.** After its seals, a claimant checks that the next epoch has no claim. Only that epoch's holder, or a later one, can have deleted those segments.
- **Failed attempts.** The first three schedules showed nothing. The stray seals appeared, but the holder's probes had stopped its commits before the node saw one of them.
- **Cost.** One HEAD in each takeover without a resignation.
- **Test.** `claimant_that_seals_expired_slots_stops_no_node_of_the_older_epoch` in the log's tests.
