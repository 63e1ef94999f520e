# `import` merged rows of one key that differ in an integer of over 64 bits

Status: fixed

- **Found by** an independent model test of the fix of [X6](X6-import-merges-rows.md).
- **Symptom.** Two rows of one key with `"iccid": 89014103211118510720` and `89014103211118510721` were accepted, and the later one won.
- **Cause.** The JSON parser rounds such an integer to a float, so the fields compared equal.
- **Fix.** A field with such a number equals no other. The error names `--ignore-field`.
- **Rejected.** `serde_json`'s `arbitrary_precision` would change how every crate of the workspace parses numbers.
- **Limit.** Decimal fractions are still compared as floats, to about 16 digits.
- **Test.** `rows_of_one_key_whose_numbers_round_to_one_value_are_not_merged`, which fails without the fix.
