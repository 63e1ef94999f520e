# HG107: a stall of all nodes passed for one node's slow disk

Status: fixed

- **Found by** seed 2 of the simulator's `nothing_is_withdrawn_or_handed_off_while_all_processes_are_slow`, after unrelated changes had altered its schedule.
- **Symptom.** Every process stopped for half of the time. One node lost its reads to equally slow ones, with "waits 19ms for its disk".
- **Cause.** A stopped process delays the probes of its disk too. An idle disk is not probed and reports its last mean, so a node whose disk is in use compares badly with such peers.
- **Fix.** A peer's delay for any resource counts as at least that of its processor.
- **Cost.** A slow disk or feed goes unnoticed unless its delay is four times that of the other nodes' processors.
- **Tests.** That seed, which failed without the fix, and `disk_is_not_slow_by_a_processor_delay_that_nodes_with_idle_disks_share` in `crates/logkv-sequencer/src/slow_nodes.rs`.
