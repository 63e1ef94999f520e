# BP9: `import --json` does not name the fields that it ignores

Status: open

- **Found by** an independent model test of the fix of [WA20](WA20-import-skips-checks.md).
- **Symptom.** A row with an unknown field is imported with exit code 0, and no output names the field.
- **Cause.** The notice uses `print_notice`, which `--json` suppresses, and the result has no such field.
- **Test.** `test_import_with_json_names_ignored_fields` in `tests/known_issues`, an expected failure.
