# DL7: a write was acknowledged with another tenant's txid

Status: fixed

- **Found by** an independent model test of tenants' isolation.
- **Symptom.** Two constructed names with one XXH3 hash sent the same put with the same request ID. The second got the first's txid, and its key was absent. They also shared `reads_per_s`, and, from reading, `watch_count`.
- **Cause.** The key of the request table hashed the ID with the tenant's hash. The node's limiters and watch counts were keyed by that hash too.
- **Fix.** In format 5 the key is a BLAKE3 hash of the earlier key and the public name. A lookup also tries the earlier key, which only segments from before the upgrade have, so a retry across the upgrade applies once. The limiters and counts are keyed by the name.
- **In format 4.** A sequencer of 0.4 that takes over must find the key that it computes itself, or it applies a retry twice. But it compares only the low half of the content hash that a header stores. So the high half
  now has 32 bits of that BLAKE3 hash mixed in, and a lookup accepts the hash with its own tenant's bits, or without any. A failed condition's record is followed by a second one, under the inverted content hash, with those bits.
  The second tenant gets `invalid_argument`, as for any reused ID, and succeeds with another. Applying its write would need two entries under one key.
- **Rejected.** With the name in the whole content hash, release 0.4 would refuse a retry of an applied write. XXH3 with a secret seed has collisions that hold for every seed. A fingerprint of the name in the table's memory would protect format 4 only until a takeover. Refusing the second of two names needs every name in the appender, and a successor has none.
- **Cost.** One BLAKE3 block for each write, outside the appender's lock, and a second lookup inside it. In format 4, a logged refusal has two records.
- **What remains.** Such tenants still share their fair share of a node's memory pools and of the upload window. An attempt that release 0.4 has logged has no tenant, for the minute that its ID lasts.
- **Tests.** `tests/format/tenant_names.rs`. The tests of the writes and of the limits failed without the fix.
  So did the two tests of format 4.
