# Y4: one faulty connection failed or delayed cold reads

Status: fixed

- **Found by** independent testing of release 0.3.
- **Cause of the failures.** The pool returns the connection that was used last, so every retry took the one that had answered 500.
- **Fix.** Retries alternate between a new connection and the pool, starting with a new one. After a 5xx, the pool's next request has `Connection: close`, which also moves lease probes off that connection.
- **Rejected.** `reqwest` does not expose hyper's marking of a failed connection. Replacing the pool would cost every connection a handshake for each 500. A client for each connection would load the root certificates each time.
- **Cause of the delay.** Any received byte deferred the hedge for 5 s, to protect slow links.
- **Fix.** A download gets its one hedge early if its rate is below a quarter of its share of the rate that the process has reached (`logkv-storage/src/download_rate.rs`). Its completion
  resets that estimate, so a link that has become slow gets early hedges only for the downloads then in flight.
- **Rejected.** Comparing with earlier downloads' own rates would hedge all of a burst that shares a slow link. Requiring an idle link would never hedge on a busy node.
- **Limit.** A process that has downloaded only a few kilobytes at a time knows no rate, and waits the 5 s.
- **Tests.** `connections.rs`, and the three tests of hedges in `slow_links.rs`, in `crates/logkv-storage/tests/storage`.
