# BP15: under `reads_per_s`, a restore ended half done

Status: fixed

- **Found by** an independent model test of the bulk commands, on the running programs, without any fault. Release 0.4 has it too.
- **Symptom.** With 30 reads a second, a restore of 5,000 keys of 1 KB exited with 8 within a second, after its first transactions.
- **Cause.** Each condition is a read, so one transaction uses the limit for longer than the client's timeout. The command waited for its writes and its history, but not for the next page of its diff or scan.
- **Fix.** `restore` and `delete --prefix` wait for every page after their first, as for their writes. That includes the diffs of the quota's check and of later passes.
- **Rejected.** Waiting for the first page too: nothing has changed then, so exit code 7 is right, and a limit of 0 would block even a dry run for ever.
- **Cost.** A later page that is `unavailable` fails after three timeouts instead of one.
- **Test.** `restore_waits_while_its_own_conditions_have_used_up_the_read_limit` in `tests/cli/restore.rs`, which failed without the fix. A first version, with a limit of 1 and 8 pages, passed without it too.
  The independent test's script now ends with 0, after 235 s, and so does a delete of 25,000 keys.
