# H22: limits of large or cold clusters

Status: fixed

- **Found by** the project's own fault and load runs.
- **Symptom.** Each watch that catches up through a node that is no replica takes 4.25 MiB, without a bound ([memory-bound.md](../memory-bound.md)). Without sequencers, a large cluster refuses every tenant token for up to 2 minutes ([revocation-lease.md](../revocation-lease.md)). `tenant list` hangs for minutes on a partly cold cluster ([two-billion-keys.md](../two-billion-keys.md)). A successor lists across the delete markers of an interrupted deletion ([delete-markers.md](../delete-markers.md)).
- **Cause.** A forwarded catch-up's credit counts in no pool. The entries above describe the other causes.

## The delete markers

This part is fixed. A successor listed the log from the last complete deletion. It now reads each epoch's length from the first segment of the next, computes the names, and lists only beyond
each epoch's end (`checkpoints/expired_names.rs`). It repeats the deletion of at most 100,000 names. The test of [H11](H11-throttled-bulk-delete-never-completes.md) interrupts a deletion and counts the markers.

## Forwarded catch-ups

This part is fixed. The upstream watch runs in a task that holds its credit in a pool. A permit held for a stalled subscriber would block the others, so while any wait, a task whose batch
was not taken for 0.5 s discards it and closes its watch. The subscriber later resumes from its own position. With the smallest pool, 60 catch-ups of one tenant run at once,
which slows a mass resume through a distant node. `unread_forwarded_catch_ups_release_their_upstream_watches_and_lose_nothing` in `crates/logkv-server/tests/isolation` shows it.

## Tenant tokens without sequencers

This part is fixed. The lease was renewed only by a reading of every segment in the tails. During the first such reading, a node now also reads the few segments after the last head that
followed its view, applies their changes of the settings and the floor, and then renews the lease (`feed/view_renewal.rs`). That takes about eight requests every 5 s.

- The view may already have some of those changes. A deletion or a gap that it has shows where to start, and the other changes can be repeated. If a tenant's retention was set twice in those segments,
  the node can refuse history below the first retention until the whole reading ends.
- The whole reading may end before a change that the node has applied meanwhile. It is then continued instead of published, or it would undo a revocation.
- Starting from the newest checkpoint was rejected: at peak traffic about 300 segments follow it, which take a node of 500 longer than its lease.
- A node that is cut off from a running sequencer still loses its lease if segments are written faster than it may read them.

The tests in `crates/logkv-sequencer/tests/log/view_leases.rs` show it. It has not been run with 500 nodes.
If a change ends the renewal, two lose the lease after 19 s, and if the older reading is published, a third sees a revocation undone.
Those two first compared the settings and the floor only after 40 s. They now do so within 20 s, and fail if the node renews its lease but applies the changes after 30 s.

## The tenant list

This part is fixed. The command asked for one page after another, and a node counts one tenant at a time. After the first page, it now reads 16 hash ranges at once. It still prints only
at the end, because it sorts by name. `slow_pages_are_read_in_parallel_and_each_tenant_is_listed_once` shows it with simulated pages of 2 s. It has not been run on a large cold cluster.
