# L1: a repeated change of a setting replaced a later one

Status: fixed

- **Found by** independent fault tests of the sequencer, of recorded histories and of the clients.
- **Symptom.** After a partition of a few seconds, an old retention was applied again over an acknowledged one, and destroyed history.
- **Cause.** The call had no identity, nodes and clients repeated it, and only the node checked `destroy_history`, once.
- **Fix.** See [settings-requests.md](../settings-requests.md), which also has its limits. The deletion of a tenant had the same gap: an undecided attempt
  could arrive after another deletion, and delete the name's next tenant.
- **Cost.** A client reads once before each change. Through a proxy a change needs a request ID, so clients of 0.2 must be upgraded or call a node directly.
- **Tests.** `settings::*` of the log and of the simulator, and `proxied_change_of_a_setting_needs_a_request_id_and_its_repeat_undoes_nothing`.
  The simulator's random workload now changes a limit to distinct values, and checks their number and order in the log.
  With the fix removed, seeds 9 and 40 were the first of their ranges to fail.

## A change without a request ID

- **Symptom.** A direct call without an ID, abandoned at a paused node, replaced a later change. The node created the ID when it resumed.
- **Fix.** A node notices its own pauses, and dates what it reads in the next 2 s by the pause's start. The sequencer refuses an attempt that is over 1 s old
  if its setting has changed since. The node does the same for a deletion.
- **Rejected.** Dating a request by its connection's previous response would refuse consecutive calls of a client that keeps connections to two nodes.
- **Cost.** For 2 s after a pause of a node, a second change of one setting through it can be `unavailable`.
- **Tests.** `change_without_an_id_at_a_paused_node_replaces_no_later_one` and `deletion_at_a_paused_node_spares_the_next_tenant` in `crates/logkv-server/tests/isolation`.

## A change without a request ID that the network delays

- **First fix.** Beyond loopback, only a call with `destroy_history` needed an ID. A delayed change of limits, lengthening or revocation of a tenant's tokens still undid later changes.
- **Fix.** These calls all have the rule of writes: only a direct call to a node on loopback may omit the ID. Revoking one token and upgrading the format commute with all other calls, and need none.
- **Cost.** The clients of release 0.2 cannot make these changes beyond loopback, and `curl` needs `Idempotency-Key`, which the error supplies.
- **Test.** `change_that_could_undo_a_later_one_needs_an_id_beyond_loopback` in `crates/logkv-server/tests/isolation`.
  With an ID required only for `destroy_history`, it fails because a change without one is acknowledged.

## What remained in release 0.3

A call without an ID to a node on loopback can replace a later change if a relay that keeps `Host` delays it.

No fix accepts such calls. Let another caller change the setting at 1 s, and the node receive a connection and a call without an ID at 2 s. If it was sent at 0 s it must be refused, and if it was sent at 2 s it
must be applied. The node sees the same bytes at the same times, since a link can delay the handshake and the close too. So dating a call by its connection, or waiting for its close, is not enough.

The alternative is to require an ID everywhere. That would also refuse a plain `curl` beside `logkv up`. Callers
that send an ID, as the clients and the command line do, are safe.

## The last fix

That argument assumed that such a call must be applied. It is now applied only if it replaces no change, which is safe whenever it was sent
([settings-versions.md](../settings-versions.md)). The pause detector is deleted.

- **Test.** `change_without_an_id_replaces_no_other_and_its_error_has_an_id_that_does` in `crates/logkv-server/tests/isolation`.
