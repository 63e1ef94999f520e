# The admin history

All operators shared one token, and revoking a token or destroying a tenant's history left no trace. An event must be atomic with its change,
survive every retention and deletion, and be beyond the reach of an operator's token.

| Option | Verdict |
|---|---|
| The node writes an event before or after its call | A crash between the two loses an event or invents one, and the node's old values may be outdated |
| A control record, with the events in the checkpoint | Atomic, but the checkpoint grows without a bound: 40,000 tenants with tokens of 90 days make 160,000 events a year |
| A control record, archived in chunks like the time index | Needs an archiver, a reader, and support in `backup`, `verify` and `promote` |
| **The sequencer appends a transaction of a system tenant to the change's segment** | Atomic, and the index, scans, cursors and backups work unchanged. Current values never expire |

Only the last was built. It costs a txid for each change, so a change directly after a cold start waits up to a second for the txid clock, as a write does.
The event bypasses backpressure and a full bucket's refusal, since shortening the retention is the remedy for that.

Each event has two keys, by time and by txid. Resolving a time to a txid would fail beyond the retention, where audits look.

An operator who could create operators' tokens could create one with a colleague's label, or keep one after a revocation. So only the cluster's admin token creates them.
The keys of releases 0.1 to 0.3 derive from the bucket, so a token that they sign is refused if it claims to be an operator's.

A handoff is also the remedy for a sequencer that cannot upload, so the successor logs its event, and that of an upgrade ([WA36](bugs/WA36-handoff-and-upgrade-events.md)).
