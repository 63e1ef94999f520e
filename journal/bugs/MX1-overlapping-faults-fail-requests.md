# MX1: `workloads/faults/mixed.toml` fails gets and writes

Status: fixed

- **Found by** an independent model test of release 0.4, and the project's own runs.
- **Symptom.** One run failed 20,839 gets and 5,559 writes, against 1,976 and none in release 0.3. One of f3fe5529, on a loaded machine, failed 10,786 gets and 5,092 writes, mostly with "no node answered within timeout 15s". No answer was wrong.
- **Cause.** Only a request that expires in the Rust client's pacer has that message. The pacer releases a backlog newest first, at half of its rate, however idle the nodes are ([backlog.md](../backlog.md)).
  After an outage of over a third of the timeout, it may reach the oldest too late. How much of a backlog it gets depends on the order in which the nodes return.
- **Fix.** A request that has used half of its timeout bypasses the pacer, oldest first, while fewer than 4,096 such requests are incomplete. So they add load only as fast as the nodes answer.
- **Rejected.** A rate that follows the deadlines: after a long outage it releases everything at once, which once collapsed a cluster at its peak.
- **Wrong guess.** That it was a regression. With 7,500 gets and 2,500 writes a second, all nodes paused, and one restarted 8 s later, release 0.3 fails in the same way. Each row is one run on a loaded machine.

| Version | Failed gets, writes | Slowest get |
|---|---|---|
| 0.3 | 1,744 and 747 | 15 s |
| 379d0ec5 | 8,607 and 3,407 | 15 s |
| With the fix, a test build | None | 11.1 s |

  `mixed.toml` itself failed no get or write on 379d0ec5 at multiples 0.3 and 0.7, where its outage stayed shorter.
- **Cost.** Up to 4,096 more requests in flight for each client, from 7.5 s after an outage's start. It was not measured at the peak. The nodes' own pacer is unchanged.
- **Test.** `no_request_expires_in_the_backlog_while_the_nodes_answer` in `crates/logkv-client/src/pipeline/backlog.rs`.
