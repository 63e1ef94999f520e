# N3K1: `scan` and `export` failed on a slow link if small values preceded large ones

Status: fixed

- **Found by** an independent model test of the clients, on the running programs.
- **Symptom.** With 16 small keys before 30 values of 1 MB, both exited with 7 at 8 Mbit/s.
- **Cause.** The window estimates a page from the earlier ones, so it admitted 32 MB at once. One timeout ended the command.
- **Fix.** After any success, a page that times out or is throttled is repeated while no other is in flight. The responses to requests that have timed out still occupy the link,
  so the client counts them. If they delay the repetition too, it waits for their end and tries once more. `restore` reads conflicting keys through the same window and
  retries, and reads no value for a delete.
- **Rejected.** A better estimate: any page may have 1 MiB, and assuming so brings back R2K3. A second client with a longer timeout would not be bound to the first one's store.
- **Cost.** A command whose cluster stops after the first page fails after two timeouts instead of one. Pages that time out are transferred twice.
- **Tests.** `pages_that_time_out_behind_others_are_read_alone` and `pages_that_time_out_alone_fail_together` in `src/commands/bulk/read_retry.rs`.
