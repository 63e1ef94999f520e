# Y1: a stalled cache disk aborted a busy node

Status: fixed

- **Found by** independent testing of release 0.3.
- **Cause.** Dropping a permit started the next waiting read, which failed at once and dropped its own. The stack grew with each waiter.
- **Fix.** A thread that is already granting permits leaves a freed one to that loop (`logkv-storage/src/cache/fair_queue.rs`).
- **Rejected.** One granting thread for the whole queue would start the other threads' reads in sequence.
- **Test.** `reads_that_drop_their_permits_at_once_do_not_overflow_the_stack`.

**Later change.** Commit 440259f1 replaced that test by `cancelled_waiters_do_not_overflow_the_stack`.
