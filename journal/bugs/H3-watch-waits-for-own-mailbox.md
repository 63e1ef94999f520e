# H3: lagging watches waited for the memory in their own mailboxes

Status: fixed

- **Found by** an independent test of access control and shared resources.
- **Symptom.** Watches that lagged by less than 16 MiB never delivered again, without an error.
- **Cause.** A queued batch kept the reservation of the form in which another watch had sent it.
- **Fix.** A batch refers to that reservation weakly, so the pool of changes counts only what connections buffer. The shared text counts in a pool of
  its own, for which nothing waits: without capacity there, a watch encodes its own copy.
- **Tests.** `lagging_watch_does_not_wait_for_the_batches_in_its_own_mailbox` in `crates/logkv-server/tests/isolation`.
