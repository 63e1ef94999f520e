# N2C7: a burst of conditional transactions through a node that is no replica committed almost nothing

Status: fixed

- **Found by** an independent model test of the core.
- **Symptom.** Of 400 transactions with 256 conditions each, 1 committed in 30 s on an idle cluster. The replica committed all in 0.8 s.
- **Cause.** Each condition reserves 1 MiB while it reads, so 256 run at once. The others polled with a timer each. That took the threads, and gave the memory to random reads, so that
  nearly every transaction lost one read to the timeout.
- **Fix.** The pool of reads is a `FairSemaphore`, which wakes waiters in order. A transaction first takes a permit for each of its keys, of which a tenant gets 4,000, so few are partly read.
- **Cost.** A transaction that has waited for those permits takes a second barrier. All reservations for reads share one lock.
- **Test.** `burst_of_conditional_writes_commits_in_order_of_arrival` in `crates/logkv-server/tests/isolation`.
