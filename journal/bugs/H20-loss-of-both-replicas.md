# H20: losing both replicas fails requests beyond the fault

Status: open

- **Found by** the project's own fault and load runs.
- **Symptom.** Losing both replicas of a shard, or a third of the nodes, fails requests well beyond the fault. Gets took 7 to 10 s when a paused node resumed. See [node-failure.md](../node-failure.md) and [independent-check.md](../independent-check.md).
- **Cause.** A new replica must be assigned and load the shard before it answers. The cause of the slow gets after a pause is unknown.
- **Test.** None yet. It shows the loss of both replicas.
