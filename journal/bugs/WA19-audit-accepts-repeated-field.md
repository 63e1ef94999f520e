# WA19: `audit` passed an export with a repeated field

Status: fixed

- **Found by** an independent model test of the command line, on the running programs.
- **Symptom.** With `"value":"999","value":"100"` in a row, `audit` exited with 0, while SQLite read 999. `import` took `"deleted":true,"deleted":false` for a put.
- **Cause.** `serde_json::Map` keeps the last value of a name.
- **Fix.** Both commands parse with a visitor that refuses a repeated name at any depth.
- **Rejected.** Comparing the bytes of lines: `audit` accepts other white space and character encodings.
- **Cost.** One more lookup for each field, not measured.
- **Test.** `repeated_field_is_neither_audited_nor_imported`.
