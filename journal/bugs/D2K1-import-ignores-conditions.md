# D2K1: `import` ignored conditions

Status: fixed

- **Found by** an independent model test of the command line, as a lead. A test then confirmed it.
- **Symptom.** A row with `conditions`, `if_match`, `If-None-Match`, `cas` or `prevValue` overwrote its key unconditionally, against O6.
- **Cause.** Only `if_txid` and `if_absent` counted as conditions, and unknown fields are ignored.
- **Fix.** These spellings are refused by name. A text in `condition` or `conditions` is still ignored, because it is usually the user's own data.
  A later test found that a numeric `delta`, the field of an add, was ignored too. It is refused as well.
- **Rejected.** Refusing every unknown field would break the documented imports of rows with metadata. So a condition under yet another name is still ignored.
- **Test.** `row_with_a_condition_is_not_imported` and `row_with_a_delta_is_not_imported` in `tests/cli/misreads.rs`.
