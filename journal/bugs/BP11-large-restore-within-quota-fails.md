# BP11: a large restore to a state within the quota exited with 10

Status: fixed

- **Found by** an independent model test of the fix of [BP5](BP5-commands-and-storage-quota.md), on the running programs.
- **Symptom.** The restore failed if over 256 MiB of its puts preceded its deletes. A second run completed it.
- **Cause.** The command kept its refused transactions in memory, up to that bound.
- **Fix.** It keeps only the first and the last key of each one's puts. After its deletes it reads the differences between the same two txids again, and writes the puts in those ranges.
- **Cost.** A refused restore reads its differences twice, and a refused transaction becomes two. If the puts are refused again, the deletes stay applied, and the command reports an incomplete change.
- **Test.** `test_restore_undoes_writes_that_exceeded_the_quota` covers the second pass, with a small tenant. It passed in a later build with the bound of 256 MiB.
  `test_restore_repeats_over_256_mib_of_refused_puts` failed there. It takes 22 s in a debug build.
