# P11: the documents contradicted each other or the code

Status: fixed

- **Found by** a review of the documents' promises, which listed eleven contradictions for release 0.2.
- **Cause.** The code or one page changed, and the other page did not.

| Subject | Now |
|---|---|
| Rewriting `store` | A second object's time identifies the store too, so the changelog is right |
| The disk cache's files | Both pages describe `0.data` and `0.catalog` |
| The clock of relative times | The commit clock, also in `logkv.proto` |
| Early expiry | Both pages count from the commit time, and guarantees.md says when that is earlier than the true time |
| A repeated add | It gets its result while its ID is valid. After its tenant's deletion it gets its txid, since no read may see the result ([P8](P8-repeated-add-after-deletion.md)) |
| When deleted bytes are gone | operations.md gives the bucket's time, and refers to tenants.md for the caches |
| The limit of `slow_subscriber` | api.md names the lower limit too |
| What `rebuild-index` needs | index.md names the connection to the sequencer |
| Who may list tokens and tenants | cli.md refers to the exceptions |
| gRPC's admin calls | `GetRetention` and `GetTenantMetrics` were added. Pointing to `GetStatus` instead would have left out a token for all tenants |
| The image's tag | It is the release |

- **Test.** `tests/python/test_grpc_admin_calls.py`.
