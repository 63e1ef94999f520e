# A full bucket

## Problem

A long run filled its bucket ([independent-check.md](independent-check.md)). A sequencer deletes expired segments only after it has written a claim, a floor
record and a checkpoint, so the store could not free space. Every claim failed for the remaining 9 minutes, and latest reads stopped with the writes.

## Design

Deleting without those three objects would break the rule that protects acknowledged writes from a paused successor ([fencing.md](fencing.md)). So the
sequencers keep space for them instead: a *reserve* of 64 incompressible objects of 64 KiB.

- A create that fails with 507, or with the quota error of Ceph or MinIO, deletes enough of the reserve and is retried.
- The objects are small, because the nodes' uploads compete for what a deletion frees, and few layers fit in 64 KiB.
- A larger segment gets no part of the reserve, which the uploads in flight would otherwise exhaust. Its epoch ends, and its writes have an unknown outcome.
- New writes get `throttled` until the reserve fits twice. Control records still commit, so the floor advances and the retention can be shortened.

The tests in `crates/logkv-sequencer/tests/log/full_bucket.rs` run on virtual time, with a bucket in memory.

[H8](bugs/H8-full-bucket-stays-full.md) added what the indexers need, and kept idle commits and reads at a time from spending the reserve.

## A fault of the first version

It ended the refusal only after it had deleted the second copy of the reserve. Failing deletions are one way to fill a bucket, and writes then stayed
refused after capacity was added. Now only the uploads decide.

## Limits

These follow from the code, and were not measured:

- If a deletion frees nothing, as in a versioned bucket, the reserve does not help.
- A second copy that cannot be deleted counts as free space the next time, so writes then time out instead of being refused.
- In a striped bucket, the deleted objects may be on another stripe than the full one.
