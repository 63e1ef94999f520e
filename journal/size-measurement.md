# The cost of measuring sizes

## Problem

Under the peak mix, all 40,000 tenants change all the time, so billing's measurements always used their whole budget: 5.8% of the nodes' CPU time at multiple 0.375.
A measurement also counts as a read of its [tail partition](tail-locks.md), so the indexer's node indexed the half of each tail that its clients never read.

## Options

Only the last was built; the others' costs are estimates from the unit costs in [cpu-by-purpose.md](cpu-by-purpose.md).

| Option | Outcome |
|---|---|
| Add each write's growth when it is applied | It needs the old version's length. A cached row has it, but the others need a lookup. With the state on disk that is a disk read for about 40% of the writes, or 0.07 for a request beside today's 0.35, and the disk limits the multiple |
| The same at each flush, in key order | Fewer lookups, but a state run has its values beside its keys, so each is still a disk read |
| Store each tenant's size in the manifest | It needs the same lookups, and a format |
| Sizes from images and bases alone | Free, but a quiet shard builds one in 7% of the retention, which is six days |
| A budget of 1% for sizes that are younger than a minute | Written, and discarded before it ran. Even 1% reads every partition twice a second, so all would stay indexed. It would also age the sizes of stores with a few hundred tenants |
| **During a backlog, keep a size for a minute, and then take a later compaction's** | Chosen |

So sizes are not incremental. The lookup of the old version is the whole cost, and the existing diff already does it as late and as seldom as possible.

## Design

An image or a base visits every live row in tenant order, so it counts exact sizes at its txid. The indexer's replica keeps the last such list in memory. Nothing new is stored or sent.

A node has a backlog when the sequencer's answer has the full 1,024 tasks. It then drops the tasks whose size is younger than a minute, answers the others from the list if that is later than their
size, and scans only the rest. The two costs exclude each other: many writes cause frequent compactions, and few writes make diffs cheap.

- A size from a compaction keeps the previous `change_total`, since nobody knows that at the compaction's txid. It is current if its txid is at least the tenant's `last_txid`.
  The first version never took it as current, and expected one last scan of each idle tenant. An independent model test showed that this scan never comes while the shard builds an image each minute, so the backlog never ended:
  four minutes after 2,600 tenants had stopped writing, the sizes of the 9 others were still up to 60 s old, against 8 s in release 0.5.
- A tenant with a quota never gets such a size, and quotas' own measurements are unchanged.
- A node knows a size's age only from the barriers that it has taken for its tasks. After a restart all sizes count as old.

## Result

Measurements fell from 5.8% to 0.1% of the nodes' samples in memory. On disk they were 0.2% before and 0.5% after, in one profile each: there the budget is charged for the waits for the disk.
The price is that a size is up to about 80 s old during a backlog, where the budget allowed about 20 s in memory (estimated).

## Left open

- With under 1,024 changed tenants for each node, as with a few large tenants or hundreds of nodes, a node may still use 5% of a thread.
- The sequencer still builds a task for each changed tenant every 4 s.
