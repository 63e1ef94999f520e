# Restores in the simulator

## Problem

Release 0.3's restores reused txids in several ways (X1 to X3, R2I7), and each fix had a test of its own case only. The simulator had one bucket and one log.

## Design

A restore kills every server and starts another *history*, with its own bucket and clients, on the same hosts, addresses and disks. Every existing check runs on each history, whose records include the copied writes.

The checks across histories read no gap. A txid that a client has seen belongs to the oldest ancestor whose copy reaches it, or else to the client's own history. No txid may belong to two, those of a later
history must be higher, and no request at another history's txid may succeed. The order is what shows X3: a range that starts too low rarely collides within a run.

| Option | Why not |
|---|---|
| Restores in the existing seeds | Those step the bucket's clock back, which is a stated limit of restores, and a lost history has no check of its recovery |
| Clients that survive the restore | One write's attempts could reach two histories, and the checker takes one log. Surviving clients were tested on real processes instead |
| A restore under a new URL | It was built, and removed when the product stopped reading its bucket's URL |

## With a fix taken out

Seeds 0 to 199 of `--restores`, on 2e5fc571 with the next change of the simulator. Any change of the code moves the seeds.

| Temporary change | Failed seeds | Scenario that fails |
|---|---|---|
| X1: no gap and no wait until the upgrade is committed | 15: 22, 32, 48, 52, 60, 82, 130, 140, 144, 165, 169, 172, 178, 182, 194 | `write_that_waits_for_the_upgrade…` |
| X3: the range starts from the commit clock | 1: 102 | `backup_that_holds_back_a_clock_step…` |
| A new process uses its claim's second | 1: 186 | `restores_of_one_copy_without_downtime…` |
| R2I7: gaps are readable | 200 | All three |

The 40 seeds of the test suite would miss the second and third, so their scenarios are needed. That of X1 first passed with its fix taken out, because the upgrade committed before a node connected. It now delays the log's uploads.

With the fixes, 1,099 of 1,100 seeds passed at e4037ac5, with 2,729 restores and 411,000 refused requests at lost txids. The other is [V1](bugs/V1-client-stays-bound-to-ended-cluster.md).

## Failures that were the simulator's

- A backup can rebuild shards, so its checkpoint names manifests that its log lacks. The check of references now starts from that checkpoint.
- A fixture lacks its expired segments and their gaps, and has timers of 90 days.
- A copy without a segment is a new store, which starts at txid 1.
- After a lasting forward step of the bucket's clock, a shorter retention deletes history by commit times, and leading request IDs delay deletions. Both are documented, so seeds with such steps omit both.
