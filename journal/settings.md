# Settings for many tenants

Setting a limit for each of 25,000 tenants took quadratic CPU time. Each change copied both maps twice, scanned one, rebuilt the write quotas, and sent
all settings to every node. Reading one tenant's limits fetched the whole control state.

| Option | Result |
|---|---|
| Mutate the maps in place | Views and checkpoints hold earlier versions, so each segment would still copy them, also on every node. Not built |
| **Persistent maps (`imbl`), whose difference drives the quotas and the view changes** | Below |

Cumulative CPU seconds of the sequencer, with 200 concurrent calls over HTTP and two nodes. Each row is one run on a busy machine, and the builds differ, so only the growth is comparable.

| Tenants | 5,000 | 10,000 | 15,000 | 20,000 | 25,000 |
|---|---|---|---|---|---|
| a88f8ca, release build | 3.1 | 9.4 | 19.2 | 35.6 | 56.4 |
| Persistent maps, development build | 1.8 | 3.2 | 4.8 | 6.3 | 7.9 |

A revocation also scanned all others for expired ones. It now checks the 16 that follow its ID. Scanning whenever the count reaches a power of two was rejected: a
store that stays at such a count would scan every time. A checkpoint still holds all settings, which costs time per checkpoint and not per change.

`imbl` is under MPL-2.0, which applies to its own files only. `rpds` (MIT) was considered and not built: it has no difference of two maps that skips their shared
nodes, so each change would be linear again, or the settings would need a second list of changed keys.
