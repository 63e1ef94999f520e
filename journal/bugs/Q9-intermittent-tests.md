# Q9: tests that failed now and then

Status: fixed

**Found by** CI, and by running every suite in loops on an overloaded machine.

## A child process held the cache's lock

`deleted_objects_leave_the_disk_whether_whole_or_in_blocks_and_after_a_restart` failed in CI, with both deleted objects still in `0.data`.

- **Wrong guess.** A disk thread that races with the paused clock. A cache on virtual time starts no thread.
- **Cause.** Another test of the executable starts a shell. Until its `exec`, the child shares every descriptor, and so the `flock` on `0.data`. A cache that restarted in that moment
  took `1.data`. The two tests together failed in 8 of 300 runs, and the other tests with a restart had the same race. It also showed a bug, [D3F1](D3F1-unused-data-file-keeps-deleted-values.md).
- **Fix.** A mutex keeps a cache from closing while the child exists. The assertions are unchanged.

## Two sequencers raced for the first epoch

`no_node_gets_another_shard_when_the_sequencer_loses_most_nodes_or_is_replaced` started its standby before the other sequencer had claimed an epoch, and so failed with 6 of 16 seeds. It now waits for a barrier first.

## The admin's connections changed the tenants' shares

`tenant_with_every_connection_yields_half_to_another` once found 6 watches of the second tenant and expected 7. With a pause of 1.3 s at a random moment, it failed that way in 9 of 90 runs.
The client that created the tokens held some of the 16 connections, and not always the same number. The test now creates its tokens first and drops that client.
It requires exactly 16 watches and then 8, where it required at least 12 and then half, and passed 88 of 88 runs with the pause.

## Two cold replicas looked like two warm ones

`unread_watches_are_cut_off_with_a_token_and_delay_nothing_else` failed in 4 of 115 runs, since a watch whose source moves catches up, and is then paced instead of being cut off.

- **Wrong guesses.** A shard that was still moving between nodes, and a lost upstream watch.
- **Cause.** The test waited until each shard had two serving replicas, which also holds while neither is warm. For about 70 ms after that, only the faster one served.
  The other node relayed the watches, and detached them once it was warm itself. The routes changed after the wait in 6 of 23 runs.
- **Fix.** The test first waits for a flush of its tenant's shard. The routes then changed in none of 36 runs. The assertions are unchanged.

## What remains

- The tests of real processes fail if the machine starves the bucket for 2 s, since the sequencer then ends its epoch. That happened in two runs of the cluster tests, both at a load above 150 on 32 cores.
- Tests on Tokio's paused clock are not quite deterministic, since `watch` wakes its receivers in a random order. Only the simulator seeds that. Run a new one many times.
