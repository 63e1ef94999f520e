# FL1: a loaded cluster recovers slowly

Status: open in part

- **Found by** an independent model test of release 0.5, at full size and on one machine with limited links.
- **Trigger.** Many replicas fall behind at once under load, as after a pause of the sequencer or a restart of all nodes.
- **Fixed.** In format 6, catch-ups no longer use the sequencer's link ([catch-up.md](../catch-up.md)), and writes follow one rate for each shard ([write-rates.md](../write-rates.md)).
  On one machine, a restart with empty disks now takes 14 s instead of 91 to over 147, and a pause of 4 s takes 6 to 8 s instead of 107 to 136, since the uploads [leave the feeds their part of the link](../write-rates.md#credit-from-the-feeds).
- **Open.**
  - A store that still has format 5 did not recover from the restart within 101 s.
  - At full size, nodes without spare CPU time need 116 s after a restart, and stay overloaded for minutes after the loss of a zone ([full-size-runs.md](../full-size-runs.md)).
- **Test.** The simulator's `capacity` tests cover the fixed part. The open part has no expected failure; `logkv-simulator 3 --capacity` takes 21 s against a bound of 16 on 8030f947.
