# NK4: bulk commands exited with 7 after an applied write

Status: fixed

**Found by.** An independent model test of the clients, on the unchanged programs.

**How it showed.** `import` and `delete --prefix` exited with 7, "not applied", after their transaction had committed.

**Cause.** The last of three errors decided, and a failed read of the next page did not consider earlier commits.

**Fix.** The client's fix of W4 covers the first cause: a transient failure of a write with the caller's ID is
`outcome_unknown`. Once a command writes, it now reports every other error with the exit code 7 as `outcome_unknown`
too.

**Test.** `failed_read_after_a_write_does_not_mean_not_applied` tests only the conversion, beside the code.
Without the conversion, it gets `unavailable`.
