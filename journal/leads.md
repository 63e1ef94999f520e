# Leads on release 0.3

Independent model tests, and the work on the fixes, left these leads. None has a script yet, and a confirmed one gets a file in [bugs/](bugs).

## Seen, but not repeated with a control

- In one schedule of the simulator's `planned_handoff_hardly_delays_a_request`, gets of three tenants waited for 617 ms. One node had lost the old connection just before the successor's welcome.
  The cause is unknown, and the next commit moved the schedule.
- On an overloaded machine, a handoff's predecessor once claimed the next epoch itself, and the upgrade tests saw unexpected takeovers.
- A handoff on a MinIO of four servers timed out about 20 s after one of them was killed.
- On an idle store, a node that is cut off from the sequencer stays ready, and a load balancer keeps using it.

## From reading

- `history_expired` for a time lacks `earliest_time` if the floor passes it during the read.
- The check of a virtual-hosted endpoint refuses a host name that does not start with the bucket's, such as a CNAME.
- The seals that a paused claimant leaves in expired slots ([D2R6](bugs/D2R6-paused-claimant-announces-early-end.md)) may still stop a node that then misses two takeovers.
- More than 7 standbys, or a shared boot ID, may log a clock record every second.
- Only a warm replica can replace an indexer, so a long cold load may extend a stall.
- The reads of conditional writes bypass the cache's fair queues.
- Callers without a token can keep the 32 reflection calls, or 4,096 health watches, busy.
- No tool repairs a flipped version byte of a checkpoint.
- The values of one get or page, up to 4 MiB, have 10 s on a link of any rate. A node whose cache disk is stalled when it starts does not start.

## Not tested

Delay on links, stopped monotonic clocks on real processes, colliding tenant hashes, Envoy, stream resets through nginx or TLS, an upgrade across several hosts, backups with
archived time chunks, and 500 nodes with a checked history.
