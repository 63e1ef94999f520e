# `examples/audit_export.py` accepted files with a transaction missing between them

Status: fixed

- **Symptom.** It printed "0 mismatches" if a later transaction had overwritten the missing one.
- **Cause.** Each history was compared over the range that it named itself, and the state only at the end. For the same reason, it accepted an edited row of a snapshot that was overwritten later.
- **Fix.** A history is compared from the previous file's end, and a snapshot at its own txid. Files in the wrong order, or of different prefixes, are refused.
- **`logkv audit`** does not have the bug. It takes one export, refuses a line after its end, and prints the range that it compared.
- **Tests.** `test_audit_compares_every_transaction_between_its_files`, and `audit_refuses_histories_that_omit_a_transaction_between_them` in `tests/cli`.
