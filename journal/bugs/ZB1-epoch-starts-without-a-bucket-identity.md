# ZB1: a zonal bucket that was unreachable at an epoch's start cannot help to end it

Status: open

- **Found by** `logkv-simulator 31070 --fast-log` on b6d8ce48.
- **Trigger.** A new sequencer process starts a fast epoch while one zonal bucket is unreachable, and no retained epoch names that bucket's identity, as soon after `fast-log enable`.
  Before that bucket has returned, a second one is emptied, and the sequencer fails.
- **Symptom.** The store stops, as under [limit 1](../../docs/fast-log.md#limits). But it stays stopped once the first bucket has returned with its objects, and the error calls that bucket emptied.
  Only `abandon-fast-log` continues, which discards the unpacked writes.
- **Cause, from the seed's log and from reading.** `select_mode` records the ID 0 for that bucket, so its seals never count, and the end needs two.
- **Test.** Only the seed.

## Options

None was built.

| Option | Assessment, from reading |
|---|---|
| The setting records the identities that `enable` has created | No ID is ever unknown. It changes a stored record of format 6 |
| No fast epoch starts with an unknown identity | The smallest change. `wait_for_usable_buckets` must then wait for that bucket too, or the holder would switch without end |
| One seal ends an epoch that has a bucket with the ID 0 | Every commit of such an epoch is in both other buckets. It needs the model |
