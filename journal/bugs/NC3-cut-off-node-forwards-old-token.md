# NC3: a node without the sequencer gave a deleted tenant's token the next tenant's data

Status: fixed

- **Found by** an independent test of partitions and tenant deletion.
- **Symptom.** From 0.3 s after a partition, a get and a replay with the old token returned the successor's value, through a node that is no replica.
- **Cause, fix and test.** Those of [S1](S1-forwarded-read-of-deleted-tenant.md): the forwarded request now carries the token's incarnation.
