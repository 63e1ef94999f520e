# KO1: a `keys_only` scan reads the values from the disk

Status: open

- **Symptom.** With the state on disk, a `keys_only` scan of 40,000 keys with 40 MB of values reads 43 MB.
- **Cause.** A state run stores values of up to 8 KiB in their keys' blocks, so that a get needs one read. A scan reads whole blocks.
- **Test.** `test_keys_only_scan_does_not_read_values` in `tests/known_issues`, an expected failure. It does not cover the listing of tenants.
