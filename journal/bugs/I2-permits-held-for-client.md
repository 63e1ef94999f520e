# I2: one unread pipeline took all of a node's request permits

Status: fixed

- **Found by** an independent test of access control and shared resources.
- **Symptom.** Every other tenant's pipelined adds, conditions, diffs and reads at a time were `throttled`.
- **Cause.** A request took its permit, and then waited for its client.
- **Fix.** It waits for the client in a queue of its pipeline and tenant, which counts against that tenant's memory. A task that finds the outbox full
  returns to the queue. Each queue has one waiter at the semaphore, so they get permits in turns, and nobody is refused because others hold them.
- **Rejected.** A share of the permits for each tenant: it halves the reads of a cold replica with one busy tenant, and taking turns is enough once no
  permit waits for a client.
- **Tests.** `unread_pipeline_holds_no_permit_that_others_need` in `crates/logkv-server/tests/isolation`.
