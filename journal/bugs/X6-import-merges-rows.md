# X6: `import` merged equal keys of different Redis databases

Status: fixed

- **Symptom.** It exited with 0, and the replaced values were not even in the history.
- **Cause.** A list of three field names said which fields tell equal keys apart, and `db` was not in it.
- **Fix.** A row is refused if an earlier row of its key differs in any field that is neither imported nor named by `--ignore-field`. Rows with different keys may now differ in every field but `tenant`. The first version allowed that too, which would have shown one tenant another's keys.
  Only `txid` has exceptions: verified exports of one tenant may differ in it, and a row that corrects an exported one may lack it.
- **Tests.** `rows_of_one_key_that_differ_in_any_unused_field_are_not_merged` and the three after it, in `tests/cli/misreads.rs`.

## Remembering every key

| Option | Verdict |
|---|---|
| Check each chunk of 50,000 rows | A dump has one database after the other, so its equal keys are far apart |
| Sort the keys after the last row | A pipe's first value has been overwritten by then |
| A hash table in a temporary file | Built first: 143 s of CPU for 6 million rows, 122 s of it in the kernel |
| 900,000 hashes in memory, and older ones in sorted files that are merged in pairs | Chosen: 32 s and 165 MiB for 6 million rows, and 3 s and 153 MiB for 1 million |

Each figure is one `--dry-run` of a development build on a busy machine, with other fields in every row. While all rows have equal unused fields, as
plain rows and verified exports do, their hashes are only appended to a list: 1 million took 0.5 s.

## Related changes

A response of Consul's HTTP API has `Key` and `Value`, with `null` for an empty value. Redis's `"ttl": -1` means no expiry. Both are now imported; their test inputs were written from the formats, not by those servers.

Of 121 generated spellings of five sample files, none was misread. Two were refused without a reason, and are now accepted: a `ttl_ms` with a decimal point, and one in quotes.
