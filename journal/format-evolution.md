# Evolving the stored format and the protocol between roles

## Problem

Release 0.1 had one constant for every stored format. An object with another version read as corruption, so `rebuild-index` deleted
a newer checkpoint as damaged. Postcard has no field tags, so no field could be added to a checkpoint. The handshake had no version,
so two releases would have decoded each other's messages as their own.

## Stored objects

| Option | Outcome |
|---|---|
| Every object carries the store's version | Every writer, the layer builders included, needs the version, although most kinds do not change |
| A tagged encoding, such as protobuf | An old reader would skip a field such as an expiry time silently, which is a wrong answer |
| An object carries the oldest version that may read it | Chosen. Only segments, checkpoints and a new `store` differ, and cursors stay valid across an upgrade |

The store's version is a setting, so the log orders its change, and nodes learn it with their view. `store` cannot hold it, because
no object is overwritten. So release 0.1 exits at once on a new store, but on an upgraded one it fails at the first checkpoint or segment.

Two details came from reading the existing tests and callers:

- The checksum did not cover the version. With two valid versions, a damaged byte could turn one into the other. The version is now
  the checksum's seed, which leaves the bytes of format 1 as they were.
- The cache reports any range that does not decode as corrupt, so a layer's footer needed its own diagnosis: one more GET, after a failure.

A version above the newest is refused before the checksum is read, since a later format may change the checksum. So a damaged
version field can read as a newer release. That error deletes nothing, whereas the opposite one did.

## The handshake

Postcard ignores trailing bytes, so the version follows the fields that release 0.1 sends, and its absence means 1.

It would be better to authenticate an old peer before reporting it. But an old standby that completes a handshake and is then
disconnected takes that for a closed port, and claims the next epoch at once, again after each takeover. So the proof covers the version,
and the old peer fails the handshake. Each side then sees a partition, which the challenges in the bucket already resolve: the side
with more nodes keeps the epoch. The cost is that anyone who reaches a sequencer's port can raise the problem `protocol_version`, and so delay `upgrade-format`.

With no compute node at all, two sequencers of different releases replace each other, at intervals that grow to 120 s. Two rules to stop
that were considered: the newer holder keeps its epoch, or a standby tries only once. Under either, nodes that start later may find only the
sequencer of the other release, and stay without service. The takeovers affect no client and end when a node connects, so there is no rule.

Release 0.1 logs no text of a peer that fails the handshake. Showing it a message would take a forged welcome in its own encoding, which
is code for old servers. Only a request that an old node forwards to a new one gets the message, as `unavailable`.

## Upgrade order

| Order | Outage |
|---|---|
| Sequencers, then nodes | Until enough nodes have restarted |
| Nodes, then sequencers | Capacity falls to nothing, and then a challenge takes 1.5 s |
| The standby, half of the nodes, the active sequencer, the other nodes | One takeover, the nodes' poll of the claims, and loading the shards. Chosen |

Only the last was measured, by `scripts/test-upgrade --nocapture`: 4 nodes, the `instant` profile, and a debug build on a machine busy with
compilers. From the SIGTERM, each of 12 writers had three more acknowledgements after 1.7 and 2.1 s in two upgrades. A rollback and a handoff within one
release, which ran at the same time, took 0.7 and 1.7 s; the output did not say which was which. With large shards, loading will dominate.
