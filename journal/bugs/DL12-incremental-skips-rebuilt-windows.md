# DL12: `backup --incremental` did not verify rebuilt windows

Status: fixed

- **Found by** an independent model test of the operator's tools.
- **Symptom.** After `rebuild-index` at the source, a corrupt layer of a closed window entered the copy's new base, and the command exited with 0. The restore then failed.
- **Cause.** The verification skipped each window that ended at or below the previous base's image. A rebuild writes new objects for the same txids.
- **Fix.** It skips a window only if the previous base has the same name, directly or in a list.
- **Cost.** The first run after a rebuild reads the whole index back, which it has also copied.
- **Test.** `corrupt_layer_of_a_rebuilt_window_does_not_replace_the_base`.
