# BP14: a refused restore left two states mixed, and could not be undone

Status: fixed

- **Found by** an independent model test of the fixes of [BP5](BP5-commands-and-storage-quota.md) and [BP13](BP13-refused-restore-deletes-keys.md), on the running programs, without any fault. No release had it for puts.
- **Symptom.** A tenant was over its quota through another prefix. A restore of 2,000 keys committed the transaction that shrank, and was refused the other and its undo.
- **Cause.** The quota judges each transaction, and the command learned only from a pass without a commit that it could not complete.
- **Fix.** It decides before its first transaction. If the tenant is over its quota, it adds the sizes of all differences, and fails if it has a put and the restored state exceeds the quota. Every other state is reachable, as BP5 shows.
  A tenant's token can read neither the size nor the quota. So the command sends a put with contradictory conditions, which never commits, and takes both numbers from the `exceeded_limit` of its refusal.
- **Rejected.** Committing the growing transactions first: a state within the quota can need the shrinking ones before them.
- **Wrong guess.** The check first preceded the printed undo point. Under `writes_per_s` 0 the command then waited without any output.
- **Second find.** An independent model test of the fix showed that the check read its differences without the times to live, so a put that changed only one was not counted. `test_restore_that_removes_a_ttl_over_the_quota_changes_no_key` failed without that correction.
- **Third find.** A model review found that the first fix parsed both numbers from the message, for the sake of earlier servers, and that a restore without changes waited under `writes_per_s` 0, for its probe. The numbers are now a field
  ([HG94](HG94-repeats-throttle-new-writes.md)), and such a restore sends no probe. One with changes still waits until the limit is raised, like every bulk command. `restore_without_changes_ends_while_writes_are_stopped` did not end without that.
- **Cost.** Each restore with changes sends one more write. If a server of an earlier release refuses it, the size is unknown, so every restore with a put fails before its first change. Release 0.4 refuses those puts anyway. Servers of 3b583c92 would admit some, so against them this is a regression until they are upgraded, which an independent model test confirmed. Over the quota, it reads its differences once more. It also refuses a restore whose transactions all shrink enough, if the tenant would stay over its quota.
- **Limits.** The decision is for the start of the command. It can still end in part if its tenant exceeds the quota only later, through the restore itself, other writers or a lower quota, or if the excess is not measured yet. The undo then passes if its state is within the quota.
- **Tests.** Both cases of `test_restore_to_a_state_over_the_quota_changes_no_key` in `tests/python/test_usage.py` failed without the fix. `test_restore_of_only_deletes_passes_over_the_quota` guards the deletes. The independent test's script passes.
