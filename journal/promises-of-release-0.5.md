# The promises of release 0.4 in release 0.5

An earlier review found these promises narrower in today's documents. An independent model review compared each with the documents of 63423c1d and with the code, by reading.

- **Unchanged:** a document of 0.4 already stated the exception. The cited pages are those of 63423c1d.
- **Cost:** a fix has that price, which the changelog states.
- **Excuse:** the document was narrowed to excuse a bug. The review found none among these.

| Promise of 0.4 | Today | Class |
|---|---|---|
| A retry with the same request ID gets the original txid, and an add its original results | An add gets `request_id_expired` with that txid if a deletion or the retention has destroyed its results | Unchanged: docs/tenants.md, on retention and on deletion |
| A request ID lasts 60 s, or the retention if that is shorter | One from a forward step of the clock expires once the retention has passed its write, even before its own time | Cost of [SE7](bugs/SE7-brief-clock-step-stops-erasure.md). No attempt commits afterwards |
| `condition_failed` is final for every attempt | A fenced bulk transaction may be sent again with the error's `fence_version` | Unchanged: `Error.fence_version` in logkv.proto |
| Every txid outside the gaps is readable. A gap follows a restart or a takeover | Txids also skip within an epoch. A transaction's txid less 1 is still readable | Cost of [WA1](bugs/WA1-forced-promotion-reuses-lost-txids.md) |
| After a fence, no earlier bulk transaction commits under its prefix | That holds for ever. Older fences are widened, so one outside the prefix can be refused once | Cost of the fences that hold for ever. Release 0.4 merged a writer's fences too, but no document said so |
| An expiry is never early, and normally within 2 s | After a failover to another host it can be up to 2 s later | Cost of [WA35](bugs/WA35-early-expiry-after-stopped-clocks.md) |
| `backup` needs no token or secret | It needs the cluster secret to keep the tokens of 0.1 and 0.2 valid on the copy | Cost of [SE1](bugs/SE1-backup-signs-tokens-after-upgrade.md) |
| A lost `store` can be taken from a copy, and only a backup by 0.3 then ends those tokens | So does a later backup without the cluster secret | Cost of SE1 |
| `rebuild-index` recreates the index | It refuses a backup without `--open-backup` | Cost of the fix that keeps a backup extendable |
| The same | It fails for a missing snapshot, and before format 5 for a corrupt one | Unchanged: docs/index.md, "Neither command can repair `log/` or `snapshots/`" |
| A planned move loses no write, and txids, cursors and tokens continue | The same. It refuses before the fence if the copy is damaged, a claim is lost, or its follower is of 0.4 and too distant or unable to read the source | Cost of [HG2](bugs/HG2-promotion-fences-unusable-copy.md), [HG33](bugs/HG33-planned-move-ends-tokens-of-missing-claim.md), [HG24](bugs/HG24-promotion-starves-beside-earlier-follower.md) and [HG26](bugs/HG26-release-0.4-keeps-running-on-copy-of-format-5.md) |
| `--through` checks its txid before the fence, and undoes a mistake within the deletion delay | The same, which the open [HG2](bugs/HG2-follower-expires-base-of-through.md) can break. It takes 20 s longer, and later tokens and a time that a discarded write shared are refused | Cost of the fixes of discarded state, such as [DL4](bugs/DL4-through-drops-settings.md) |
| A node uses at most about 1.5 times `--memory-size`, or 2 GiB more | The same words. A node that joins while the tails exceed its capacity loads them all the same, and can exceed the bound ([HG93](bugs/HG93-small-node-joins-in-index-lag.md)) | Unchanged: docs/resources.md exempted the tails. The earlier backpressure is a cost of HG5 |
| A period with `is_final` never changes | It is `data_corrupt` if an archive that it needs is lost | Unchanged: docs/usage.md, "Costs and failures" |
| The same | In format 5, the hours of a segment that is missing for 30 s stay `data_corrupt` even if it is restored | Cost of [WA7](bugs/WA7-lost-segment-stops-usage.md) |
| Usage is kept for ever and is in backups. Sizes are exact up to 8,192 keys | Every size is exact. A backup omits an earlier hour's archive that its source lacks | Cost of [HG16](bugs/HG16-missing-usage-archive.md) |
| Over its quota, each of a tenant's puts and adds is refused | A bulk transaction passes if it shrinks its keys by the factor of the excess. Any write token can send one, not only `restore` | Cost of [BP5](bugs/BP5-commands-and-storage-quota.md). No such write keeps or raises the size |
| A tenant within its quota never gets `quota_exceeded`. A put that waits 2 s for a size is `throttled` | So is one beyond about 500 waiting puts of its token, or 2,000 of its tenant | Cost of [SE11](bugs/SE11-refused-transactions-stall-sequencer.md) and [SE20](bugs/SE20-many-tokens-multiply-refusal-budget.md) |

## Since ac02e0c4

A second independent model review read each later change of the documents beside the code. **Narrower** means that the words of 0.4 promised more than either release does.

| Promise of 0.4 | Today | Class |
|---|---|---|
| A forward step of the bucket's clock, or a stop of the sequencer's, is followed at once up to a minute | Within an hour of an undone error, one of that size is followed up to 5 minutes later, unless the sequencer's wall clock confirms it. Tokens and keys then expire that much later | Cost of [NC4](bugs/NC4-bucket-clock-jitter.md). The 5 minutes are `MAX_DEVIATION_DURATION`, after which the filter forgets every error. The changelog lacked this cost and the fix's conditions, and the guarantees named only the stop |
| An expiry is normally within 2 s | A successor whose wall clock lags adds up to twice that lag | Cost of [WA63](bugs/WA63-store-time-steps-back-at-handoff.md). The changelog lacked it |
| An expired request ID is `request_id_expired`, and a future or reused one `invalid_argument` | Beyond 5,000 a second of one token, they get `outcome_unknown` or `throttled` | Cost of [SE22](bugs/SE22-refused-writes-delay-other-tenants.md). Neither answer is false. The changelog lacked it |
| A write past a tenant's limit is `throttled` | So are valid writes of a token that keeps exceeding it | Cost of SE22 |
| Each admin event is permanent, with its old and new values | A tenant's token has null for its label and prefix once it is no longer listed, or if the list is lost | Cost of [SE15](bugs/SE15-admin-history-keeps-token-labels.md) and [HG85](bugs/HG85-admin-history-needs-token-catalog.md). Release 0.4 also promised their erasure, so it could not keep both |
| A deleted tenant's labels and prefixes remain until a retention after the tokens expire | Plus the margin of every erasure, and up to 1% of the retention or 5 s | **Narrower.** Release 0.4 stated no margin, and kept them for ever. The rest of SE15 is a known issue |
| `restore` returns a prefix to `--as-of` | With a put, it changes nothing if its tenant is over the quota and would stay so | Cost of [BP14](bugs/BP14-refused-restore-shrinks-without-undo.md). Release 0.4 refused those puts too |
| `promote --force` loses nothing if the source accepts writes within 3 s | It loses nothing that it can read, and takes as long as copying that | Cost of [DL3](bugs/DL3-forced-promotion-drops-readable-writes.md) |
| `rebuild-index` recreates `index/` and `checkpoints/` | It fails if `snapshots/log/POSITION` stays damaged | Unchanged: docs/index.md exempted `snapshots/` |
| A node's crash loses at most 10 s of reads | The reads of a copy's nodes count only if those run at its promotion | Unchanged: docs/usage.md exempted "what it served while nothing could be committed" |
| A node without a sequencer serves reads at a txid | A starting one serves the admin token after at most 4 s, other tokens once its search for lost segments has ended, and none once the bucket proves a loss | Cost of [SE24](bugs/SE24-starting-node-accepts-lost-revocation.md), and the known issue [HG97](bugs/HG97-index-check-blocks-starting-node.md) |
| The listing of tenants answers after a takeover | During damage of the usage, it is `unavailable` until the uncounted segments are read | Cost of [WA53](bugs/WA53-last-txid-decreases-during-damage.md) |
| Tokens of 0.1 to 0.3 keep working | Not with an expiry over 3,651 days ahead | Unchanged: no release issued one for over 3,650 days |

## Since 3b583c92

| Promise of 0.4 | Today | Class |
|---|---|---|
| The listing has each tenant's `last_txid`, which no document defined | After a loss of usage it is an upper bound for every tenant without a later write, and no field says so. In format 4 a repair lowers it | Cost of [WA53](bugs/WA53-last-txid-decreases-during-damage.md). It is no excuse for the omitted delete, which is fixed, but the value is then no txid of that tenant. The documents lacked the decrease |
| The admin history's keys are never overwritten | Those of a deleted tenant's tokens from 0.4 are, in format 4 too, so a node of 0.4 then shows null | Cost of SE15 |
| `promote --through` checks its txid and then fences | It refuses while a follower of 0.4 runs | Cost of HG2 |
| `deploy/s3-policy.json` suffices | A versioned bucket also needs `s3:ListBucketVersions`, or the sequencer warns and starts as before | Cost of [WA3](bugs/WA3-restored-store-resolves-lost-time.md) |
| A write takes one upload | Above 476,000 writes per second, one can wait up to 1 s just after a takeover. A burst that makes shared txids certain now takes 300,000 writes per second, not a million | Cost of WA1's wider first offsets. The README gave the probability only for low rates, and now has that of 120,000 |
| A change of a setting takes one commit | It waits up to 5 s after a restart of all sequencers, as does a tenant's deletion | Cost of WA63 |
| A handoff has one admin event | It has none if its standby has missed the offer and the read of the request takes over 2 s | Cost of [HG105](bugs/HG105-slow-handoff-request-delays-takeover.md). Unchanged for release 0.4, whose docs/operators.md allowed a handoff without an event |
