# An overload that all nodes share moves nothing

## Problem

The sequencer has five remedies that move work: a replica's move, an extra replica, a slow node, the reads of a lagging replica, and an indexer. Each costs a download or cold rows, and each compares nodes at one instant.
A backlog drains unevenly, so after any takeover some node looks worse than the others. [On separate machines](full-size-runs.md), eight replicas of about 700 MB were added within 3 s of a takeover in run 2, and two moved in run 6.

## Causes and changes

The causes were read from the code, and the placement's scenarios reproduce the first two. No change was measured alone on real processes.

| Cause | Change | Rejected |
|---|---|---|
| A new sequencer took its first reports as the mean rates, and kept them for a minute. They cover the outage | It averages from its first report on, and for that minute no node that it has inherited is the target of a balancing move. Other nodes are | Starting from 0 balances by bytes alone, which undoes the predecessor's moves. Passing the means to the standby needs a format |
| A saturation of 1.5 s added an extra replica, whose download takes longer than the backlog | The saturation must last as long as the download. That costs at most twice the best choice in hindsight | No extras while the mean node is saturated: a hot tenant on three of four nodes needs the fourth |
| A feed's lag is reported from 1 s on, and so always exceeded the 500 ms that count as a stopped node | In an overload, the feed must lag by 4 s | Deleting that signal: nodes of release 0.5 report no other lag |
| The last nodes to drain a backlog were compared with those that had finished | The cluster is *overloaded* while most nodes are 90% busy or have a warm replica behind the log, and for 3 s more. Only a stopped node is then slow, and a replica keeps its reads within 2 s of the best | |
| A disk's mean delay of 5 ms withdrew its node. Compactions gave each disk 4 to 24 ms in turn | 15 ms, since a third of the reads wait for the disk | |
| Relapses during a load phase, without any read, raised the hold time to 48 s | Only a relapse under reads doubles it | |

## Left

- Indexers still move for a lag of 2 s and for their count, also in an overload.
- The utilization is that of the request threads, which were 62% busy at the peak on machines whose gets took 23 ms. So the cluster counts as overloaded only once it has a backlog.
- A takeover in the middle of a rebalancing delays the rest of it by a minute.
