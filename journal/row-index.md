# The row index

## Problem

Scans, the gets that miss the row cache, and the tail's indexes took about a quarter of the nodes' CPU time in memory ([cpu-by-purpose.md](cpu-by-purpose.md)). A scan opened a cursor on each run and copied keys
from the tail, whatever was cached. The plan was one index of the cached key ranges, hashed and ordered, in six steps, toward 8 µs for a request in memory and 28 µs on disk.

**Neither target is met.** The ordered half is built, and halves a scan's cost. That is 7% of a request in memory, and nothing on disk. The other steps were judged by profiles, and not built.

## The prototype

One thread in Rust, with real locks and reference counts but no contention: 1.7 million rows of 1 KiB in 13,333 tenants with the mix's skews, and leaves of 24 keys. It has no eviction, no new keys and no sockets.
CPU time in ns, in three alternating runs on a host with a load average of 60:

| A leaf holds | Get | Overwrite | Scan of 20 rows | Request of the mix |
|---|---|---|---|---|
| Pointers to the rows | 127, 144, 125 | 1,267, 1,446, 870 | 2,623, 2,962, 2,638 | 386, 439, 316 |
| **The rows' hashes** | 182, 124, 121 | 1,211, 519, 868 | 4,740, 3,337, 3,177 | 473, 273, 326 |

The layouts are equal within the noise, so simplicity decided: without pointers, neither an overwrite nor an eviction touches a leaf. The built leaf does not even store the hashes, since a scan loads the keys anyway.

## What was built

A *leaf* lists the keys of one range of a tenant. **Invariant: it has every key of its range that has a value at any txid from its `from_txid` on, among the appended transactions.** An extra key is harmless, since its
row decides. So a delete and a discard change no leaf. A scan at or above `from_txid` takes its keys from the leaves, and their versions from the rows, then the tail, and then at most 8 gets (2 on disk). Otherwise it merges.

| Part | First design | Built | Reason |
|---|---|---|---|
| Directory | In each partition, under its write lock | B-trees of the node, by a hash of the replica and the tenant | One sweep then evicts for all shards, and a dropped replica's leaves age out. The protocol is that of the rows: insert under the tail's read lock, and update after the append |
| Creation | By every merge | By first pages of up to 256 rows with values. Neighbors are joined and divided again | An export reads each row once. Scans with different starts would otherwise leave tiny leaves |
| Deleted keys | Removed at a trim | A scan that meets too many merges, which replaces the leaf | The trim needs no change, and ranges that nobody scans cost nothing |
| A full leaf | Split by the feed | Removed at twice its size | Only scans should grow the cache. A log's last leaf would otherwise take every appended key |
| Admission of rows | At a range's second scan | Each counts as an eighth of a read, in the rows' existing policy. A full cache gets a leaf only once nearly all its rows were admitted | Twenty rows save about three disk reads together. No second policy is needed |
| Which puts search the leaves | Those without a row that has a value | Those whose row does not prove a value at the applied txid | The first rule is wrong: the row may have ended at a delete, after which a scan created the leaf without the key |

The feed's search was a wrong guess about cost. The first version trusted only a row that was still visible, and compared boxed keys in the directory. That took 1.8% of the samples in one run on a busy host, more than half of what
scans had gained there. A row now remembers whether a delete has followed it, and the directory compares the first 16 bytes inline. About 0.7% remains, by the difference of the feed's shares below.

## Results

Three alternating runs on a quiet virtual machine with 32 AMD EPYC cores, with frame pointers and without LTO. Every answer was checked, with no violation and no failed request. *Before* is 514bf6e3, which lacks the staged gets.
*After* has the leaves and all four changes of the next section. Both workloads ran at once, on separate cores:

- `peak.toml` at multiple 0.75 with 2.5 million keys and 8 GiB for each node, on 24 cores for 75 s.
- `state_on_disk.toml` at multiple 0.125 with 1 million keys and 52 MiB for each node, on 8 cores for 70 s. That is a tenth of the full size, which was not run.

| | Before | After |
|---|---|---|
| In memory: µs for a request, seconds 50 to 70 | 15.39, 15.65, 15.76 | 14.48, 14.64, 14.30 |
| The same in the whole run, in which the leaves fill | 16.46, 16.32, 15.84 | 14.94, 15.04, 14.80 |
| The gets' p99, ms | 5.0, 5.7, 3.4 | 2.7, 3.1, 3.1 |
| The replay, MB/s | 314, 374, 417 | 433, 421, 411 |
| On disk: µs for a request, seconds 50 to 70 | 54.0, 55.8, 55.2 | 55.3, 55.0, 54.1 |
| Disk reads for a request, in the whole run from cold rows | 0.433, 0.435, 0.431 | 0.432, 0.433, 0.432 |

µs for a request in memory, from `tools/profile_purposes.py` on 15 s of each run. One profile of *before* failed.

| Purpose | Before | After |
|---|---|---|
| Scans | 1.63, 1.72 | 0.70, 0.73, 0.74 |
| Gets from the tail and the layers | 1.43, 1.47 | 1.33, 1.38, 1.33 |
| Cached gets, and the batches of reads | 0.98, 0.98 | 0.97, 0.97, 0.96 |
| Decoding and sorting requests | 0.51, 0.55 | 0.54, 0.53, 0.54 |
| Applying the feed | 0.65, 0.66 | 0.75, 0.78, 0.76 |
| Trimming the tail | 0.28, 0.28 | 0.26, 0.26, 0.26 |
| Flushes | 0.26, 0.27 | 0.25, 0.23, 0.26 |
| Write ingress and watches | 1.06, 1.15 | 1.16, 1.13, 1.10 |
| Client sockets and HTTP/2, with the replay's bytes | 3.25, 3.23 | 3.17, 3.22, 3.10 |
| Request threads' sleeping, barriers, and sockets between processes | 1.74, 1.83 | 1.85, 1.79, 1.67 |
| Everything else | 3.60, 3.62 | 3.50, 3.62, 3.58 |

A scan now costs 29 µs instead of 67, with the merges of new ranges, its request and its cursor. The largest part is loading the rows' headers and values. The prototype's 3 µs had warm code, and neither request nor response.
Scans also insert the rows of cold keys, which is probably why gets miss less.

## The smaller changes

None was timed alone. Each gain is that of its own purpose above.

| Change | Gain | Verdict |
|---|---|---|
| A cursor borrows its request's strings, and is encoded without reallocations | Within that of scans. The cursor took 0.13 µs before, on a busy host | Kept |
| The indexer measures the tail by running sums. An unread partition indexes only its excess over 4,096 records, and not all of them at once | 0.02 µs in flushes. The tails of this multiple seldom reach the limit, so the second part is not measured | Kept: it shortens two holds of the partition's lock |
| `prefetchw` for the rows' sets, so that a lock needs no second transfer of its line | None in cached gets | Removed |
| The feed skips the partitions that never had a row | None that the feed's share shows | Removed |

## The steps that were not built

| Step | Estimate of the design | Why not |
|---|---|---|
| 2. A cached scan without a future or `Entry` values | 0.4 µs | Building the entries is about 0.03 µs in the profile, and all of a scan is 0.7. It would be a second path for one interface |
| 3. Leaves replace dead ranges, and serve delimiters | | Both directions are built. A dead range lets a *merge* skip keys, also in the past and without any memory, and a queue's head changes too fast for a leaf. A merge with a delimiter seeks past the keys that a leaf would need |
| 4. The append inserts the new row, and past rows join the table | 0.4 µs | Gets now reach the tail in stages, without a future, which takes most of that gain. The copy of the value remains either way, and [an earlier attempt](cpu-by-purpose.md#changes) gained nothing. It would add uncommitted rows, which a discard must remove, and two rows for each written key on disk |
| 5. Writes with a row and a leaf skip the tail's index | 0.5 µs | Indexing and removing them is about 0.4 µs in all. It needs step 4 and pinning, and history still needs each tenant's transactions |
| 6. Compactions fill the leaves and the rows | 0.6 µs | It saves only each range's first scan and each key's first get, so its gain falls with the length of a run. Both replicas would copy rows that one of them is asked for |

So dead ranges, past rows and `renew_rows` all remain.

## What stands in the way

**In memory,** the six purposes from scans to trimming are now 4.6 of 14.5 µs. With all of them at zero, a request would still cost more than 8.

**On disk,** a range deserves the memory of its 20 rows only if it is scanned about ten times a minute. The scans' starts are as scattered as the gets' keys, so that is an estimated 12 to 15% of them, and
[the cached blocks of state runs](row-admission.md#the-division) already served those. The gets alone need 0.20 reads for a request at the [model's](row-admission.md#model) 0.26 misses, and 0.18 with perfect knowledge of
their frequencies. So 0.23 leaves 0.03 to 0.05 for scans and reads of the past, which take an estimated 0.13 at full size. That needs more memory, or a scan that reads one run.

## Tests

`reads_equal_a_replay_of_the_log` draws leaves of 1 to 32 keys and memory from 0 on, and repeats overlapping scans between its commits, discards, splits and restarts. The simulator uses leaves of two keys.
`concurrent_reads` checks three reading threads against a model while the feed appends, discards and trims. Nine mutations were run against those two tests of the index:

| Mutation | Property test | Threads |
|---|---|---|
| The feed adds no key | Fails | Fails |
| A new leaf omits the tail's later puts | Fails | Fails |
| A new leaf omits the key after its page | Fails | Fails |
| A scan ignores `from_txid` | Fails | Fails |
| A joined leaf takes the lowest `from_txid` | Fails | Fails |
| A scan below the watermark creates a leaf | Fails | Fails |
| A row proves a value after a delete | Fails | Fails |
| The feed skips a partition with rows, in the removed change | Fails | Passes |
| A row that is inserted with a pending version assumes that it is a put | **Passes** | **Passes** |

The last needs a delete that is pending when the row is inserted, a leaf that is created after it, and no read of the key before its next put. `row_proves_a_value_until_a_delete_may_have_been_applied` asserts that case directly.
