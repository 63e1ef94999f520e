# SE22: one tenant's refused writes delay all other tenants

Status: fixed in part

- **Found by** an independent model test of the clients, on the running programs, without a fault.
- **Symptom.** One token sent 150,000 one-key writes a second to each of 4 to 6 nodes. They were over `writes_per_s`, or had future or expired request IDs. Another tenant's puts took 3 to 7 s.
- **Cause.** Nodes forwarded every write into the sequencer's one queue, and no limit counted a refusal. A future ID also passed the appender every 100 ms until a probe of the clock had ended.

## Fix

The budgets of [SE11](SE11-refused-transactions-stall-sequencer.md) and [SE20](SE20-many-tokens-multiply-refusal-budget.md), one for a token and four times that for its tenant, now serve the nodes too.

- A node counts the sequencer's refusals of a token by `writes_per_s` and `storage_bytes`. Each commit cancels one. Failed conditions do not count ([SE23](SE23-failed-conditions-are-logged.md)).
- Beyond the node's part of 10,000 a second, and for 2 s after, the token forwards twice that rate, and two more writes for each commit. The node answers the rest `throttled`, which says nothing of an earlier attempt.
- The refusal of an ID waits for a probe or a commit, so the sequencer charges it to its own budget. Beyond 5,000 a second it answers at once: `throttled` for a future ID, and `outcome_unknown` for an expired or reused one. With the nodes' limit alone, one put took 2.2 s for future IDs, and up to 7.6 s for expired ones.

| Rejected | Why |
|---|---|
| Charge only refusals, as they arrive | Whenever the budget has recovered, the token sends without a limit for a round trip |
| Count every refusal, and repeats of committed writes | It throttled tenants within their limits: [HG94](HG94-repeats-throttle-new-writes.md) |
| Remember the debt of such a burst | One large batch over `writes_per_s` would stop its token for minutes |

**Cost.** A limited token's valid writes and retries compete with its refused ones. Four such tokens limit their tenant's others. After a pause of the sequencer's clocks, a token's writes beyond 5,000 are `throttled` until the probe. Operators' tokens have no limit on the nodes.

## What remains

Since HG94, a node forwards all repeats of committed writes and all writes with future, expired or reused IDs. Only the sequencer's budget for waiting refusals applies to the latter. The table's rows for IDs were measured before that, with the nodes' limit.

The limit starts with the first refusals, and ends 2 s after the last. Until a reply arrives, a node queues all that a token sends, and it forwards that backlog even once the token is limited. The sequencer's queue still has no turns for tenants.

The other tenant's slowest put in the independent test's load, with 6 nodes, a debug build and a load average of 70 to 100 on 32 cores:

| Refusal | Slowest put in each run |
|---|---|
| `writes_per_s` | 0.63 s |
| Expired IDs | 0.29 s, 7.1 s |
| Future IDs | 5.0 s, and 0.61 s before expired IDs were charged |

The slow runs began with a put of 1.5 s, and stayed slow for 10 to 25 s. The likely cause is a sequencer that lacked a core for long enough to build that backlog. That is not confirmed. The next step is to apply the limit when a batch is sent, and to bound a tenant's writes that the appender has not taken.

**Tests.** `throttled_writes_are_bounded_and_the_tenant_gets_its_writes_per_s` in the server's isolation tests, and `refusals_that_wait_for_a_probe_or_a_commit_are_bounded` in the sequencer's log tests. Each failed without the fix.

The expected failures in `tests/known_issues/test_refused_writes.py` show what is still open.
