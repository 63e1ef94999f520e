# Rolling upgrades: the enabled version is in the claim

## Problem

Releases 0.1 to 0.3 refuse each other, so each upgrade was a cold restart. Adjacent releases must run together until the operator enables the later format.
After that, a process of the earlier release must not start, and above all must not claim an epoch: its claim would depose the holder, and it could not recover the log.

## Where a process learns the enabled version

| Option | Outcome |
|---|---|
| Only from the log's record | Not built. A standby claims before it reads the log's end, so one that was paused through the upgrade would claim. Reading the end first slows every takeover, and still leaves a race |
| A marker object, created before the record | Not built. Another request before each claim, the same race, and another object for backups to copy |
| A field of the claim, which the epoch's first segment logs | Chosen. A claimant has read the previous claim, and the conditional create orders the two. Nodes, `verify` and `backup` read the newest claim already, so it adds no request |

So an epoch has one version, and `upgrade-format` is a planned handoff whose successor claims with the new one. The request names the claim that it follows, so a standby
that loses that race does not upgrade the store at some later takeover. A holder without a standby claims again at once, and waits for its own lease.

The protocol's version and the format's were separate types with the same value. They are now one.

## Who must support it

The handshake gives the holder each connected process's range. An absent node of the roster always prevents the upgrade. Storing its last version was the first plan, but
that proves nothing: the likeliest reason for its absence is a restart with another release. A disconnected standby is in no roster. If it is old, it exits when it next reads a claim.

## Encodings

`Purpose`, the standbys' heartbeats, `ShardState` and a write's error are now MessagePack within postcard. A sender omits a new last field with `skip_serializing_if`.
`Status` was MessagePack too, by the order of its fields in the .proto file, so any new field of the status would have disconnected the nodes of the earlier release. It is now protobuf.
Barriers, write headers and slices stay compact; a change to them needs a new variant or a new `Purpose`.

## Tests

The simulator gives each process a range through its bucket client, so both releases run the same code there. That checks the rules, and no encoding.
A new field that is sent too early shows only beside the previous release's binary, as in [CI's test](bugs/CI6-no-test-of-the-previous-release.md) and `benchmarks/rolling-upgrade`.

Three runs of that script with debug builds, two sequencers, three nodes and 7,300 requests/s on 50,000 keys in memory, beside other load:

| Next release | Result |
|---|---|
| Sends its message when it connects | No failed request in 15 restarts and the upgrade, but the message was never sent: after a handoff, the welcome precedes the record's commit. One handoff, to a standby that had run for 1 s, delayed gets by 1 s. The script still applied the peak's latency limits, and missed them |
| Sends it with each heartbeat, once the view has the version | No failed request, and no violation. Get p99 4.4 ms and at most 35 ms; writes at most 432 ms. The sequencer logged 1,080 new messages. An old sequencer, node and `verify` then exited with the cause |
| Sends it at once, as a control | The script fails at the first upgraded node, which never becomes warm |

With one sequencer on the `reference` profile, the command took 1.1 s.

## Kubernetes

| Decision | Reason |
|---|---|
| The startup probe is `/readyz?serving=true` | One condition of a pod controls the rollout, the disruption budget and the service. With `warm=true`, a cluster with empty disks would have no endpoint for the whole load, although writes need no cache |
| The zone is the pod's own label | The image has no shell, and an init container would need permission to read the hosts |
| `scale-compute` instead of a `preStop` hook that drains | A hook cannot tell a restart from a removal, and a drain at each restart would download every shard again |
| Three sequencers | A StatefulSet does not replace the pod of an unreachable host, so two would leave no standby after the loss of a zone |
| Three replicas | By the estimate in docs/capacity.md, the third saves $4,200 a month of transfer |

## From release 0.4

`benchmarks/rolling-upgrade` ran twice from a release build of 63423c1d to a debug build of 0.5, at `--multiple 0.002` with the client of 0.4. Neither run had a wrong answer.
The second, at 473afeff, passed with no failed request and a slowest write of 424 ms. The first, at bf173a5b and a load average of up to 140 on 32 cores, failed 321 writes in two stalls of the commits, and 53 reads below the floor.
Plain runs of both releases then stalled at the same moments, and one of 0.4 a minute later did not. The likely cause is that other work starved the sequencer's threads of lower priority; that was not confirmed.
