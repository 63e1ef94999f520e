# The cost of format 4, txid ranges and client positions

Format 4 changed the encoding of every segment header, each read at a txid now looks for a gap, and each call names its client's position.
To see whether that costs anything, 70adfe1 and e1cc119 alternately ran `logkv bench --workload workloads/peak.toml --multiple 1.5 --duration 120s`
on an otherwise idle 32-core AMD EPYC virtual machine. No run had a violation.

| Commit | Steal, cores | Nodes' µs for a request | Get p99, ms | Write p99, ms | Limits missed |
|---|---|---|---|---|---|
| 70adfe1 | 1.45 | 13.9 | 489 | 8,454 | 13; 7% of the writes failed |
| e1cc119 | 0.43 | 13.3 | 8.8 | 279 | 8 |
| 70adfe1 | 0.10 | 13.1 | 6.6 | 247 | 2 |
| e1cc119 | 0.03 | 13.1 | 5.8 | 247 | 2 |
| 70adfe1 | 0.02 | 12.7 | 4.9 | 240 | 0 |
| e1cc119 | 0.03 | 13.0 | 5.3 | 243 | 2 |

Steal includes the load phase. The new figures are inside the old range. The two quiet pairs suggest up to 2% more CPU in the nodes, which
three runs cannot separate from the host's drift. The sequencer took 1.3 µs for a request in all runs but the first.
