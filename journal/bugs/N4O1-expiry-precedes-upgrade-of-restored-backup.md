# N4O1: an expiry takes a lost txid before a restored backup can be upgraded

Status: fixed in release 0.4

A sequencer now upgrades every store in its epoch's first segment, and there is no rollback to preserve ([format 4](../format-4.md)).
`expiry_on_a_backup_gets_no_txid_of_the_original` in `tests/format` checks it. The rest describes release 0.3.

- **Found by** an independent model test of the operator's tools.
- **Symptom.** A restored backup in format 2 logged the expiry of a key under its original's next txid, before the operator could send `upgrade-format 3`. A saved txid named another state, and a resumed watch skipped the expiry.
- **Cause.** The manual's remedy for L12 was to upgrade before the first write. That command needs a node, and a running node expires keys.
- **Partial fix.** A sequencer with `--upgrade-format 3` logs the upgrade in its epoch's first segment, before any node can submit a write. The manual now gives that remedy.
  It cannot be the default, because it ends the rollback to release 0.2.
- **Test.** `backup_that_its_sequencer_upgrades_gives_an_expiry_no_txid_of_its_original` in `tests/format`.

## Why the default stays

These designs were rejected from reading the code. None was built.

| Design | Why not |
|---|---|
| Skip txids in format 2 | Release 0.2 cannot read the gap (L12) |
| Upgrade every restored backup, or one whose first write is an expiry | It ends the rollback without the operator's consent |
| Hold expiries until the upgrade or a client's first write | A copy that is only read never expires a key. A time limit still breaks the promise of 2 s, and keeps the race |
| At the upgrade, extend the gap back over the expiries | The store would refuse its own committed txids, and the times that resolve to them. A manifest that ends at one would count as proof of lost segments, and no sequencer would start |
