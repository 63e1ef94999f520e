# The Rust client's pipeline

A client has one stream per node. A driver task sends whatever is queued as one message and matches responses by ID, so a request has no
task, timer or channel of its own unless it is retried. Unary calls remain behind `use_unary`, for tests of those calls;
[public-interfaces.md](public-interfaces.md) has their cost.

## Failure detection

A paused node keeps its connections open, and a slow request is not a dead node. So while requests are outstanding the driver sends an empty batch
every 100 ms, which a live node answers at once. After five silent ticks its requests move to another replica. Silence is counted in ticks, not
time, so that a client that was paused itself does not fail every node.

## Collapse under overload

With the generator short of CPU, the first version completed 18% of its requests, all of them 14 s late, and did not recover.

| Cause | Fix |
|---|---|
| Every 100 ms the driver rebuilt and shrank its whole backlog. `memmove` was half of the generator's time | It removes expired requests from the front only |
| The backlog is first in, first out, so once it was 15 s long, requests timed out just after the node had served them | A request that has waited half its timeout fails with `throttled` |
| Every `throttled` request was retried until its timeout, about 18 times | At most 1,024 wait for such a retry |

[overload.md](overload.md) has the next step, in which the client refuses what the node would.

Sending the newest request first would also keep the latency of the served ones low. It was not built, because a short backlog would then
reverse a caller's writes; that is allowed, but surprising. The three fixes were made together and not timed separately.

## The number of pipelines

A client opened another pipeline when it was blocked, or received over 20 MB/s on each. Overload blocks it too, so loopback had been made a special case
([peak-ablations.md](peak-ablations.md)). One rule replaces all three: a pipeline for each 32 KiB that pass in the shortest round trip, up to four. Overload
raises neither quantity, and at a round trip of 2 ms the rule is about the former rate.

Deleting the further pipelines was rejected, because one connection between machines can carry less than one tenant reads. The rule's own effect on CPU time and
at multiple 2 was not measured. A cause of the collapse there was the retries of refusals ([overload.md](overload.md)).

## A false `throttled`

A tick refused every unsent request that had used half of its timeout, including a retry that had just been queued. An outage was then reported as `throttled`.
The refusal now requires that the connection has been blocked for half of the timeout.
