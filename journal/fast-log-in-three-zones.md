# The fast log in three zones

**Question, written before the run.** What does a write on the fast log take on separate machines, and what does the loss of a whole zone cost, with the active sequencer, a node and a zonal bucket? On one machine a lost zone's
processes close their sockets or pause, while a real one falls silent.

`benchmarks/machines/fast_log.toml` ran its workload twice: 15,000 writes and 75,000 reads a second, and 50,000 watches. The first zone was cut off from 35 to 65 s. The code was 0ee4c787, with link-time optimization.
The buckets are stand-ins with the profile `zonal`, and the tunnels add at least 2 ms to each round trip. No machine was replaced, and the runs cost 7 core-hours. **No request failed, and neither run had a violation.**

| | Run 1 | Run 2 | Required on one machine |
|---|---|---|---|
| Steal time, in cores | 2.4 of the 4 of one zonal bucket, and later 2.3 of a second | 0.9 on the sequencer, and 3 on the nodes | |
| The control's p50 and p99, ms | 4.8; 18 | 5.9; 48 | |
| Write p50 and p99, ms | 31; 75 | 26; 84 | 15; 30 |
| The same without the zone | 84; 309 | 33; 114 | 20; 45 |
| Get p50 and p99, ms | 4; 19 | 6; 41 | |
| The successor is active on the fast log after | 2.1 s | 2.2 s | |
| The slowest write; get | 2.5; 5.4 s | 2.4; 6.0 s | |
| After the return | A fallback for 5 s, since two buckets' machines were slow | The bucket votes again after 0.3 s, and every shard has three warm replicas after 4 s | |

- In run 2 a write's 26 ms are about 20 in the node's wait for the commit, and the rest is the client's hop and tick. Without the zone, the commit takes 26 ms. The targets are missed by about two round trips at the median, and the p99 follows the control's.
- **One slow bucket is hidden only while all three are present.** With a zone lost, every commit waits for both others, so run 1 tripled.
- The recovery took 1.3 and 1.5 s with a silent bucket, against 0.5 s on the standard log.
- **Gets that were sent at the cut took 4 to 6 s**, although the successor served after 2.2 s. That was not traced.
