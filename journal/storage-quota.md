# Storage quotas

## Problem

One tenant could fill every disk of its shard. A tenant 5% above its quota must be refused within 60 s, and one 5% below never.
No process knows a tenant's size, since a put does not read the version that it replaces.

## Options

Only the last was built; the others' costs are estimates.

| Option | Outcome |
|---|---|
| The listing's sampled size | It was seen 7.6% off on uniform values, and a few large values among many small ones make it arbitrarily wrong |
| Look up the old version of every write | Exact, but a disk read for each write, which is more than the gets of the peak mix need |
| A weighted sample of each tenant's keys, kept from the feed | 10,000 samples for each tenant, and a scan at each move of the shard |
| Exact measurements, only when the verdict can have changed | Chosen |

## Design

The [usage](usage.md) totals give a bound for free: a tenant has at most its last exact size plus the bytes that it has written since. The sequencer asks the
indexer for an exact size once those bytes are half of what was free, and at least 2% of the quota. So a tenant far below costs almost nothing, and
little is left to measure at the crossing. A measurement is a diff from the last one if the changes are few, and otherwise a scan. Sizes are in the totals, so
they outlast nodes and sequencers.

The verdict is a control record, so a successor refuses from its first write on. It holds the size and not a flag, so a higher quota applies at once.

After a delete, the verdict is outdated:

| Rule | Outcome |
|---|---|
| Keep refusing until the next periodic measurement | Refuses a tenant that has just deleted half of its keys |
| Admit puts until then | A tenant that alternates deletes and puts is never refused |
| The put waits for a measurement at or after the delete | Chosen. After 2 s it is `throttled`, which the clients retry |

An add is encoded as a delete until the sequencer evaluates it, so the check also reads the rules of the read set.

A put that shrinks a value is refused too: telling it from one that grows needs the old version. A bulk command's conditions supply that, but an exemption for them
let any token keep writing ([SE16](bugs/SE16-tenant-over-quota-keeps-writing.md)). So such a transaction must shrink its keys by the factor of the excess ([BP5](bugs/BP5-commands-and-storage-quota.md)).
