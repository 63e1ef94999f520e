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
