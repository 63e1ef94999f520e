# Runs at full size

## Run 1: why requests fail without a fault

**Question, written before the run.** Release 0.5 failed 27,225 gets in 150 s without a fault, and 58,259 when a zone returned, and a killed sequencer cost 8 s. Which errors were they?
The guess is that one node's disk refuses reads while the other replicas have capacity. One machine cannot answer this, since its nodes share one disk. Half of the cluster at half of the peak gives each node the same load.
