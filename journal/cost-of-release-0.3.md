# What the fixes of release 0.3 cost

`logkv bench --workload workloads/peak.toml --multiple 1.5 --duration 120s`, on a 32-core AMD EPYC virtual machine that ran nothing else. Release 0.2 (d08c5ed)
alternated with 02a8f06, three runs each, in that order. Every run had 100% success and no violation. Latencies are in ms.

| | d08c5ed | 02a8f06 |
|---|---|---|
| Missed limits, of 33 | 6, 0, 0 | 0, 0, 0 |
| Get p99 | 12.86, 3.10, 2.93 | 3.23, 3.63, 3.06 |
| Get p99.9 | 73, 23, 12 | 19, 23, 17 |
| Write p99 | 363, 229, 231 | 233, 235, 231 |
| Watch delivery after the acknowledgement, p99 | 19.1, 13.0, 12.9 | 14.3, 15.5, 14.5 |
| Replay p99 | 844, 520, 528 | 594, 619, 553 |
| Cores of the compute nodes | 13.6, 12.9, 12.9 | 13.4, 13.7, 13.5 |

The first run was the machine's first, which probably explains its misses. Against the other two, the nodes use 4 to 6% more CPU, and a watch's delivery takes about 2 ms longer.
The cost of each fix by itself was not measured.

## The later fixes

The same method, with d8e1313. Again every run had 100% success and no violation.

| | d08c5ed | d8e1313 |
|---|---|---|
| Missed limits, of 33 | 10, 0, 0 | 2, 0, 0 |
| Get p99 | 74.75, 3.12, 2.78 | 5.76, 4.51, 4.80 |
| Get p99.9 | 270, 18, 19 | 19, 17, 25 |
| Write p99 | 946, 230, 229 | 242, 234, 236 |
| Watch delivery after the acknowledgement, p99 | 38.9, 13.1, 12.9 | 16.5, 14.7, 14.8 |
| Replay p99 | 877, 569, 532 | 831, 668, 688 |
| Cores of the compute nodes | 13.7, 12.7, 12.7 | 13.9, 13.7, 13.8 |

The host was busiest during the first pair, whose virtual CPUs waited 41 and 58 s for it. In the other two, the nodes use 8% more CPU, and a get's p99 is 1.4 to 2 ms higher,
just below its limit of 5 ms. That barriers now cross the control thread is a guess at the cause. The fixes after d8e1313 are not measured.

## Rolling restart

On a machine that returns free memory to its host, `workloads/faults/rolling_restart.toml` had 60% of its gets succeed with cfa3720 and 83% with d08c5ed, in one run each. That suggested a regression.
On a machine like the one above, d08c5ed and bfa3bb5 both met every evaluated limit, 100% success included, in three alternating runs each. Their nodes used 11.6-12.4 and 11.4-11.7 cores.
