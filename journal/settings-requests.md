# Changes of the settings are requests

This was release 0.3's design. [settings-versions.md](settings-versions.md) replaces it.

## Problem

A change of a retention, of limits or of a tenant's token generation was a call without an identity. A node repeated it on each new
connection, a client on another node and a proxy on another upstream, and the sequencer applied every copy
([L1](bugs/L1-repeated-settings-call.md)). The fix also had to hold on stores of formats 1 and 2, which can store nothing new.

## Options

| Option | Why not |
|---|---|
| A table of request IDs | An abandoned first attempt can arrive last, and no other attempt need have been applied. Control records have no ID, so a successor would forget the table |
| A version of each setting, which the caller reads and sends back | It needs no clock, but every HTTP caller needs two requests, and a version that survives a takeover needs format 3 |
| Each change as a transaction of a hidden tenant | It takes a txid, shows in an earlier release after a rollback, and is refused while the bucket is full, when shortening the retention is the remedy |
| **The creation time in the request ID as the precondition** | Chosen |

None but the last was built.

## Design

A request is applied only if its setting has not changed since its ID was created, and its record commits at or after that time.
So the commit times of the control records, which every format has, make any later sequencer refuse a repeat. Within an epoch the
sequencer also keeps the IDs, and answers a repeat with success. A tenant's settings also depend on its deletion, and its retention on the store's.

- `destroy_history`, the token generation and a change of single limits are evaluated against the proposed state, under the appender's lock.
- Every answer waits for a segment, so a deposed sequencer refuses nothing that its successor may apply.
- Within an epoch, a change counts from its ID's time, but from at most 1 s before its record. Counting from the record would refuse the second of two
  consecutive calls whenever the caller's clock lags. Counting from the ID alone would let an old attempt pass a change whose caller's clock lags.
- A request whose ID is ahead waits for that time, and later requests wait behind it. At first they did not. Simulator seed 753 slowed the sequencer's
  clock, so that a waiting request outlasted its caller and replaced the next change.
- A refusal carries a new ID. Whoever generated the first ID sends the change again if the refusal came within 1 s, so concurrent calls all succeed.
- A request that shows a proxy must have an ID. Requiring it on every address beyond loopback, as for writes, would have refused every
  direct admin call of release 0.2.

## Limits

- At most once holds whatever the clocks do. The order of two different calls rests on their IDs, and on when each reached its node
  ([D2R1](bugs/D2R1-leading-id-replaces-later-change.md)). An attempt that the network delays, and whose ID leads the sequencer's clock, can replace a change that was made within that lead.
  The clients take the time from the nodes.
- After a takeover, a repeat whose setting has changed again gets `request_id_expired`, since the successor cannot tell which change was whose.
- A client of release 0.2 sends no ID, so each of its attempts is a new call.
