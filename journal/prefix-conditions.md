# Prefix conditions

## Problem

Ten callers that each scanned `bookings/`, found fewer than three and then wrote, left eleven bookings. A condition on a key cannot see a key that the scan did not return. And the sequencer, which evaluates
conditions, has no index: it knows recent keys only by their hashes.

## Design

A condition on a key is evaluated in two parts, and so is this one. The node covers the txids up to a barrier's snapshot, by replaying the prefix's history until its first transaction. The sequencer covers the later ones.
The node sends even a write that has already failed, since it may be the repeat of a committed attempt whose own put is the change. Expired history takes the same path.

None of the following options for the sequencer's part was timed. They were rejected for their worst cases, since one thread orders all tenants' writes.

| Option | Why not |
|---|---|
| Register each prefix at its first use | Every new prefix, such as one for each day or room, waits for a commit before its snapshot is covered |
| Hash each written key at each prefix length in use | A tenant chooses the number of lengths, and so multiplies the cost of its writes, by up to 1,024 |
| Search the tenant's writes since the snapshot | A condition costs all of them: 20,000 for a tenant with 100,000 writes a second |
| An ordered map of recent keys | A condition passes every recent key under its prefix that precedes the snapshot |
| **A radix tree whose nodes have their subtree's last txid** | Chosen. A write and a condition each cost their key's length |

Only tenants with a recent prefix condition are recorded. So a tenant's first one finds its snapshot uncovered if any write is in flight, and is read again after that commit. Two generations of 16 MiB bound the memory,
and each is two arrays, so that dropping it does not stall the commits.

In protobuf the prefix is a field of `Condition` beside an empty key, which release 0.5 refuses. A list of its own in `TransactRequest` would have kept Rust's `Condition { key, txid }` compiling,
but a node of 0.5 would have skipped it, and committed the write without its condition.

## The job queue

The example's workers all raced for the oldest job, and each lost race waited for a commit: 4.7 jobs a second with 32 workers. Now an add gives each worker the next job's number, and the same transaction writes a claim that expires.
The claim cannot name its job, which is unknown until the add is evaluated. But the counter as of the claim's txid does, and that is read only when there are more jobs than claims. So a job takes two commits, in order and without a conflict.

## Measurements

One run of a development build with the Python client and the `reference` bucket, on a host with a load average of 130 to 170. With 32 threads, 640 jobs took 70.6 and 72.7 jobs a second, and 64 jobs 54.8, which includes opening the connections.
Of 40 writes each, a put had a median of 163 ms, and a transaction with a prefix condition 168 ms.
