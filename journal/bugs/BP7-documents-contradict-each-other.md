# BP7: the documents contradicted each other or the code

Status: fixed in the documents. Rows 1, 3, 6, 7, 8 and 14 rest on behavior that has not changed in full

- **Found by** an independent model review of the promises of release 0.4, which listed 17 contradictions, and one more from reading the code.
- **Cause.** Most were an open bug: one page kept the promise, and another called the bug a limit. In the rest, the code or one page had changed and the other page had not, as in [P11](P11-documents-contradict-each-other.md).
- **Fix.** Where the code breaks a promise, the promise stays, and its page links the README's known issue. Otherwise the page that was wrong now follows the code.

| | Contradiction | Outcome |
|---|---|---|
| 1 | No copy reuses a txid, yet two copies could | Fixed between a store and its copy by `logkv backup`. The rest is open: [WA1](WA1-forced-promotion-reuses-lost-txids.md), [WA23](WA23-restored-store-and-backup-share-a-lane.md) |
| 2 | `condition_failed` is final, yet a fenced request ID can commit | The `.proto` file was right: `import` and `restore` repeat the ID with the error's `fence_version`. The two pages name this exception, which concerns only a caller that sends that field |
| 3 | No node admits a token 20 s after its revocation, yet one on a copy and a paused one did | Fixed for the copy: [SE2](SE2-copy-accepts-revoked-token.md). A pause that no clock counts is [N3C6](N3C6-suspended-node-serves-deleted-tenant.md), which the README now lists |
| 4 | Expiry is never early, yet could be early by 1 s or more | More than 1 s is fixed: [WA4](WA4-early-expiry-after-takeover.md). It is never early in commit times. In true time, a successor could count up to 1 s too much after a stop of the sequencer's clocks, until [WA35](WA35-early-expiry-after-stopped-clocks.md) |
| 5 | `promote` may be repeated and reversed, yet a paused run fenced the live store | Fixed: [HG2](HG2-promotion-fences-unusable-copy.md) |
| 6 | A time resolves permanently, but did not after a restore | A lost time is refused. It is open for a copy that keeps the modification times: [WA3](WA3-restored-store-resolves-lost-time.md) |
| 7 | Memory is bounded, yet reached 4.4 GB | Fixed: [HG5](HG5-index-lag-exhausts-memory.md). [HG93](HG93-small-node-joins-in-index-lag.md) has the case of a small node that joins in an index lag |
| 8 | An operator's change applies once and never over a later one, yet had two exceptions | A repeated `create_token` is fixed: [WA10](WA10-request-id-creates-second-token.md). [WA13](WA13-delayed-change-without-settings-version.md) is open. After a failure of the sequencer, a handoff could have no event and an upgrade two, until [WA36](WA36-handoff-and-upgrade-events.md) |
| 9 | The phases after SIGTERM take 5 s, or last until a replica has loaded | Both hold. security.md now names the wait of a node with a last warm replica |
| 10 | A retried add gets its result, or `request_id_expired` | The second applies once a deletion or a retention has destroyed the result, which no answer may then reveal ([P8](P8-repeated-add-after-deletion.md)). api.md now says so |
| 11 | Sizes err by several percent, yet were 0.11 to 2.2 times the truth | Billed sizes and quotas are exact: [WA5](WA5-billed-size-is-sampled.md). Only the tenant listing estimates |
| 12 | Copies keep erased bytes, or expire them; a deleted tenant's remains omitted its usage and events | operations.md distinguishes a continuous copy, and tenants.md lists both. The token labels in those events are open: [SE15](SE15-admin-history-keeps-token-labels.md) |
| 13 | A token for all tenants reads the usage and the admin history, or does not | It does. security.md, python.md and admin-api.md now say so |
| 14 | A segment keeps its epoch at 1 Mbit/s, yet one large put ends it; the changelog says 10 Mbit/s | The promise stays, and [LP1](LP1-large-put-ends-epoch.md) is open. The changelog's line is a weaker statement about release 0.4, and true |
| 15 | `busiest_tenants` is ranked by CPU time and bytes, or by reads and writes | By the first (`compute_cost`). The comment in `admin.proto` was corrected |
| 16 | The image had the tag 0.3.0 | It is 0.5.0. A first correction missed the `docker push` in kubernetes.md, which so named an image that had not been built |
| 17 | Each known issue has a test, yet ten had none | The README's list and the markers in `tests/known_issues` have the same IDs |
| 18 | One archive of the usage is kept for each hour, yet all 30 stay for the retention | The code is right: an archive goes with the segments that continue it (`delete_replaced_archives`), and each hour's last one stays. usage.md now says so |

The same check found that performance.md gave the peak's figure of release 0.3 as the newest, and that over 20 files here named tests that had been renamed or removed. Each now says what became of its test.

**Test.** None is kept. Rows 10 and 13 were confirmed on a running cluster, and the links, the tests' names and row 17 by a script. The other rows were compared with the code or with the bug's own file.
