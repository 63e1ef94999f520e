# BP12: a restore between two states within the quota locked its tenant out

Status: fixed

- **Found by** an independent model test of tenants' limits, on the running programs, without any fault.
- **Symptom.** Both states had 20 MB, and the quota was 24 MB. The restore, its repeat, its undo and every put exited with 10.
- **Cause.** `restore` writes in key order. Its growing puts took the tenant over the quota, which then refused its shrinking ones.
- **Fix.** That of [BP5](BP5-commands-and-storage-quota.md): the shrinking puts pass, and the refused ones are repeated.
- **Rejected.** Writing the shrinking changes first. Every large restore would read its differences twice, with or without a quota.
- **Cost.** While such a restore runs, its tenant can be over the quota, and its other puts are then refused.
- **Test.** `test_restore_undoes_overwrites_that_exceeded_the_quota` in `tests/python/test_usage.py` has growing puts that precede the shrinking ones. The independent test's script passes.
