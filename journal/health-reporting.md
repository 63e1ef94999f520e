# What counts as healthy

Two signals were wrong in opposite directions. Status was healthy while a compute node stayed down, because the sequencer knew only
the connected nodes. And `/readyz` failed on every node during a sequencer outage, so a load balancer also dropped the reads at a
txid, which still work. The sizes below are estimates.

## Lost nodes

| Where the expected nodes are kept | Result |
|---|---|
| In the active sequencer | A handoff makes the cluster look healthy again |
| In the view, which nodes return to a new sequencer | With 170 of 500 nodes lost, each change of the view sends 7 KB more to each of 330 nodes, during the failure |
| In control records | It survives everything, but changes the stored format for a fact that affects no answer |
| In the active sequencer, copied to its standbys (chosen) | One message for each change and standby. Stopping every sequencer forgets it |

A node that drains is not lost. Orchestrators replace a host under a new name, so a new URL also ends a loss. A loss that nothing
ends is dropped after an hour: otherwise retiring a dead host would need a command of its own.

## Readiness without a sequencer

| Option | Result |
|---|---|
| Ignore the sequencer | A node that a partition cuts off stays in the load balancer, and fails its share of all writes |
| A second Kubernetes Service that includes unready pods | Clients must choose between two names, and also reach pods that are starting |
| Ready while the bucket shows no commit since the disconnection (chosen) | It tells an outage from a partition as soon as any write commits elsewhere |

The cost is that a probed node without a sequencer reads the end of the log, as it would for the first read at a txid.
