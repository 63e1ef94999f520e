# P11: the documents contradict each other or the code

Status: open

- **Found by** a review of the documents' promises.
- **Symptom.** Eleven contradictions were listed for release 0.2. These remain:
  - The disk cache is one file for each object (docs/storage-format.md), or the single file `0.data` (docs/caches.md).
  - Relative times use "the node's clock" (`Point` in logkv.proto), or the commit clock (docs/guarantees.md).
  - Deleted bytes leave the caches in about 99 days (docs/operations.md), or in 190 (docs/tenants.md).
  - `slow_subscriber` means over 16 MiB behind (docs/api.md), yet the limit can be 64 KiB (docs/resources.md).
  - `rebuild-index` needs "only access to the bucket" (docs/index.md), yet connects to the sequencer (docs/security.md).
  - `token list` and `tenant list` need an admin token (docs/cli.md), yet other tokens may list (docs/security.md).
  - gRPC has "the same calls" (docs/admin-api.md), yet none for `GET /v1/retention` or `/v1/tenant-metrics`.
- **Cause.** The code or one page changed, and the other page did not.
- **Test.** `test_grpc_has_each_documented_admin_call` in `tests/known_issues/test_administration.py`, an expected failure. It shows the missing gRPC call.
