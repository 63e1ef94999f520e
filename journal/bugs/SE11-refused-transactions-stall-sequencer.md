# SE11: one tenant's refused transactions stalled the sequencer

Status: fixed

- **Found by** an independent model test of tenants, on the running programs. It follows [SE3](SE3-fence-checks-stall-sequencer.md) and [SE9](SE9-fence-trie-stalls-sequencer.md).
- **Symptom.** A tenant with `writes_per_s` 100 and 1,024 fences was over its quota, and sent fenced transactions of 1,000 puts to 6 nodes. Another tenant's puts took up to 10 s or failed. With 9 nodes the fences sufficed.
- **Cause.** The search of the fences preceded every limit, and ran again whenever a delayed write was released: every 100 ms for a put that waited for a size. One turn released all due writes. No limit counted a refusal.
- **The wrong guess** of both earlier fixes was that a cheaper search suffices. Any cost that nothing counts can be multiplied by the number of nodes.

## Fix

- `writes_per_s` is checked before any work that grows with the write, in constant time.
- The fences are searched last, so at most once for an attempt. The attempt then gets a txid, and counts toward the limit and the backpressure, or it is refused.
- Such a refusal, and each pass of a put that waits for a size, is charged to a budget of its tenant and token: 100,000 keys a second, and 20 for each pass. Beyond it they are `throttled`. That also bounds a tenant without limits.
- A turn releases a bounded number of delayed writes.

| Rejected | Why |
|---|---|
| Charge refusals to `writes_per_s` | A tenant may have none, and its refused puts would keep out the deletes that bring it within its quota |
| One budget for a tenant | A token for one prefix could stop the bulk commands on another |
| After a refusal, refuse all of the tenant's older versions without a search | The same |

**Cost.** A token has at most about 500 puts waiting for a size; more are `throttled` at once, and retried. A fenced transaction whose condition fails gets the condition's error instead of the fence's.

**Not counted.** Conditions pass `reads_per_s` on the replicas. A refusal for `storage_bytes` reads the mutations up to the first put, and each delay copies the write, within 64 MiB for all tenants over their quotas.

**Measured** with the independent test's script on a debug build, one run each: the other tenant's slowest put took 7.3 s before and 0.32 s after, and the sequencer used 13.2 s and 4.9 s of CPU.

**Tests.** `write_limit_precedes_the_search_of_fences`, `refusals_by_fences_are_bounded_without_a_write_limit` and `puts_that_wait_for_a_measurement_are_bounded` in the sequencer's log tests. Each failed without the fix. None covers the bound on a turn.
