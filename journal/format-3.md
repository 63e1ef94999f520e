# Format 3 and protocol 3

## Problem

Several bugs of release 0.2 in [bugs/](bugs) need other messages between the roles, and some need state that format 2 cannot hold.
A version for each fix would have meant several upgrades, each with its own fixture and rollback.

## Design

All of them share one format and one protocol, by the rules of [format-evolution.md](format-evolution.md):

- A fix that needs no stored state has none, so that it also protects a store that has not been upgraded.
- A store keeps writing its format until `upgrade-format 3`. `Format1Checkpoint` and `Format2Checkpoint` hold the released layouts, and a
  test encodes each fixture's checkpoint again to the same bytes.
- Either earlier release upgrades directly. `scripts/test-upgrade` runs the upgrade and the rollback of both under load.
- The public protobuf and JSON messages only gain optional fields.

## What format 3 adds

- The control record `RefuseRequest`, so that a successor knows a failed condition ([L13](bugs/L13-commit-after-condition-failed.md)).
  Earlier formats [embed](embedded-records.md) it in another record.
- The public keys of a backup's ancestors in `store`, so that the backup can have its own secret ([S4](bugs/S4-backup-holds-the-secret.md)).
- The settings change `SkipTxids` and the settings' list of gaps, so that a restored backup reuses no txid ([L12](bugs/L12-restore-reuses-txids.md)).
  An original records its location in an empty gap, so that another tool's copy skips too. [store-identity.md](store-identity.md) has the design of both.
