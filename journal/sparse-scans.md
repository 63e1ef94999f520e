# A page costs what it returns

## Problem

A merge examined every key between its rows, and a cold one waited for each seek in turn. With release 0.3:

| Case | Cost | Cause |
|---|---|---|
| The newest 20 keys as of a txid before 480,000 appends | 60 to 174 times that with `end_before` | A block had no lowest txid |
| 2,000 random keys among 300,000 deleted ones | 25 to 30 times that without the deleted keys, in 65 pages | Each live key split a dead range, and each range cost a pass |
| 300 prefixes in the uncached past | 7 s, against 1.5 s for all their keys | One seek at a time |

A key can lack a value in three ways, and no property of a single block covers all of them:

1. Its put is after the snapshot.
2. Its put and its delete are in one run. With random keys and short lives, every block's lowest and highest txid enclose the snapshot.
3. Its put is in one run, and its delete in a newer one. The older run cannot know that, and this is the common case.

## Options

| Option | Outcome |
|---|---|
| A lowest and a highest txid for each block | Covers case 1, and case 2 only for sequential keys |
| An image or a base at a share of dead entries | A tenant's 300,000 dead keys do not justify rewriting a shard of 100 GB, and the past stays slow |
| Dead ranges with lists of exceptions | The first scan on each replica pays, and so does every scan of the past |
| Marks on cached blocks that scans learn, like PostgreSQL's hint bits | Likewise, and each merge forgets them, so a queue's head stalls after it |
| A multiversion B-tree | Optimal, but it replaces the layers and copies live entries at each split |
| **Lifetimes for each block, and shadowed ranges** | Chosen. Only the others' designs were compared, not their implementations |

## Design

| Part | Decision | Reason |
|---|---|---|
| Lifetimes | The exact union of a block's lifetimes, as varints | An ordinary block has one bound of about 3 bytes. Quantized bounds fail across a gap in txids |
| Shadowed ranges | Where a quarter of 128 consecutive keys have a delete, the writer scans the older runs. It records the range if that saves 4 dead keys for each survivor | Counting only the new run's deletes misses a slow random delete: with three deltas in each tier, none has more deletes than survivors |
| Survivors | Keys only, in blocks of their own | In the footer they could take tens of MB. Without values they add no rule for erasure |
| Storage | A second envelope after the footer, added to the finished file | Old files lack it and cost only time, and both kinds of key file share the code |
| A flush's scan | At most 1 s, and failures are ignored | A range is only a hint, and the next merge looks again |
| The merge | Unchanged until it has wasted 32 keys. It then loads the live blocks of all runs at once, 4 to 256 of each, and seeks to the candidates | An ordinary page pays one counter. The merge still decides every row, so a superset suffices |
| Slow seeks | After a long seek has waited, the footers' last keys predict the next ones | A prefix or a key that fills a block is that block's last key. This also covers many versions of a key |
| The sweeper | Removed | A flush records its ranges within 5 s, for every replica |
| Dead ranges | Kept | A queue's head lies behind up to 400,000 deletes in the tail, which has no blocks, and old files have no envelope |

## Results

`tests/index/sparse_scans.rs` lists 100 rows among 60,000 keys on a new replica, with pages of 2,000 examined keys. Each cell has pages, dependent round trips and requests, for random keys and forward scans.

| Rows among | Before | Search and prefetched seeks | And neighbors share a request |
|---|---|---|---|
| Later puts | 16, 7, 7 | 1, 6, 51 | 1, 6, 9 |
| Keys that newer runs deleted | 30, 19, 28 | 1, 11, 167 | 1, 11, 44 |
| The same, and put again later | 30, 24, 23 | 1, 12, 91 | 1, 12, 49 |
| Short lifetimes, in the past | 25, 15, 18 | 1, 12, 128 | 1, 12, 28 |
| Their prefixes' other keys | 2, 50, 75 | 1, 11, 75 | 1, 11, 23 |
| Their own other versions | 1, 33, 44 | 1, 11, 57 | 1, 11, 27 |

The last two rows have no dead keys, so their gain is that of prefetched seeks alone.

Through HTTP, on a loaded machine, one run each:

| Listing | Release 0.3 | Now | Control |
|---|---|---|---|
| The newest 20 keys before 480,000 appends | 60 to 174 times the control | 0.4 ms | 0.4 ms with `end_before` |
| 300 cold prefixes | 7 s | 1.2 s | 1.1 s for all their keys |
| 2,000 random keys among 300,000 deleted ones | 98 ms | 24 ms | 4 to 6 ms without those |
| The same before the 300,000 were put | 66 ms | 9 ms | |
| The same after their delete, once they are put again | 239 ms | 24 ms | |

A row still costs a seek in each run, which is about 10 µs there.

## Failures and planted bugs

- The last row above first stayed at 98 ms in 23 pages. The later puts had divided a few dead ranges into hundreds, each of which cost a pass. A range now
  has an estimate of its keys, which a put halves, and a part with fewer than 16 is dropped.
- The index's model test fails if a range omits its survivors, and if it applies before its txid.

## Open

- Within the tail, the first scan still examines each key, and a scan above the watermark examines the later puts. A flush ends that.
- Files of formats 1 to 3 gain the envelope only when they are merged. Until then a search reads all their blocks, concurrently.
- If the rows' blocks exceed the memory for decoded blocks, each row costs a disk read for each run: 270 to 440 ms for the past listings above with `--memory-size 64MiB`.
- Diffs and the count of a tenant's keys do not search.
