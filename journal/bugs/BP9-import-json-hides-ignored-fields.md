# BP9: `import --json` did not name the fields that it ignores

Status: fixed

- **Found by** an independent model test of the fix of [WA20](WA20-import-skips-checks.md).
- **Symptom.** A row with an unknown field was imported with exit code 0, and no output named the field.
- **Cause.** The notice uses `print_notice`, which `--json` suppresses, and the result had no such field.
- **Fix.** The result has `ignored_fields` if there are any, also with `--dry-run`.
- **Test.** `import_names_the_fields_that_it_ignores` in `tests/cli`.
