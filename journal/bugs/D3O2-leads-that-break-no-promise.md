# D3O2: four leads on nodes that break no promise

Status: refuted

Model tests and reviews left these leads. Reading the code confirms each behavior; none was run again. Each was then compared with the documents of release 0.2.

| Behavior | Why it breaks no promise |
|---|---|
| On an idle store, a node that is cut off from the sequencer stays ready | `/readyz` is documented as 200 "for as long as the bucket shows no new commit, so that reads at a txid stay reachable". The node answers no latest read wrongly, and the first commit through another node makes it unready. Until then, a load balancer's latest reads on it get `unavailable` |
| An unread live watch delivers buffered changes after they have expired | The floor refuses a "watch that starts below" it. These changes were retained when they reached the watch, which must deliver "every matching change" or cut off a subscriber that is 16 MiB behind. A revocation or a tenant's deletion still ends it before its next message |
| A short forwarded catch-up waits behind long ones, without a progress event | It waits only for its tenant's share of the pool, and loses nothing. The event "at least every 5 s" is promised for HTTP, whose handler repeats the last one whatever the watch waits for (`add_heartbeats`). gRPC has heartbeats of its own |
| Callers without a token keep the 32 reflection calls, or the budget for health watches, busy | The promise at a limit is that "probes still work". Each connection keeps one call of its own, and no tenant's request uses these budgets ([RT5](RT5-idle-reflection-calls-hold-anonymous-budget.md)). Reflection can be denied to other callers |
