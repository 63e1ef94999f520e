# DL7: a write was acknowledged with another tenant's txid

Status: fixed in format 5

- **Found by** an independent model test of tenants' isolation.
- **Symptom.** Two constructed names with one XXH3 hash sent the same put with the same request ID. The second got the first's txid, and its key was absent. They also shared `reads_per_s`, and, from reading, `watch_count`.
- **Cause.** The key of the request table hashed the ID with the tenant's hash. The node's limiters and watch counts were keyed by that hash too.
- **Fix.** In format 5 the key is a BLAKE3 hash of the earlier key and the public name. A lookup also tries the earlier key, which only segments from before the upgrade have, so a retry across the upgrade applies once. The limiters and counts are keyed by the name.
- **Why it needs the format.** A successor recovers request IDs from headers, which hold no names. A sequencer of 0.4 that takes over must find the key that it computes itself, or it applies a retry twice. So a store in format 4 keeps the bug until `upgrade-format 5`.
- **Rejected.** Adding the name to the content hash would refuse the second write instead of applying it. XXH3 with a secret seed has collisions that hold for every seed. A fingerprint of the name in the table's memory would protect format 4 only until a takeover.
- **Cost.** One BLAKE3 block for each write, outside the appender's lock, and a second lookup inside it.
- **What remains.** Such tenants still share their fair share of a node's memory pools and of the upload window.
- **Tests.** `tests/format/tenant_names.rs`. The tests of the writes and of the limits failed without the fix.
  `test_tenants_with_equal_hashes_share_no_request_id_in_format_4` in `tests/known_issues` is an expected failure.
