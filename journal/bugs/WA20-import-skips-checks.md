# WA20: `import` skipped its checks for other spellings

Status: fixed

- **Found by** an independent model test of the command line, on the running programs.
- **Symptom.** Half of an export whose numbers were written as `5.0` or `"5"` was imported with exit code 0. So were rows with `px`, `lease_id`, `deleted_at` or `expected_version`, and an etcd dump with `"more":true` and no `count`.
- **Cause.** An `export` field that did not parse counted as the user's own. The fields that change a row's meaning are a list of names. `more` was read and dropped.
- **Fix.** An export's numbers parse as `ttl_ms` does, and a first line with a damaged `export` is refused. The list has more names and patterns. Since it cannot be complete, `import` now names the fields that it ignores. `more` is refused.
- **Rejected.** Refusing every unknown field: the manual says that they are ignored, and Consul's and etcd's rows have several.
- **Cost.** A row with one of the new names needs `--ignore-field`.
- **Tests.** `export_with_respelled_numbers_is_verified`, `import_names_the_fields_that_it_ignores`, `etcd_dump_that_announces_more_keys_is_refused` and `field_that_changes_the_meaning_of_a_row_is_not_ignored`.
