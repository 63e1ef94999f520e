# P12: misread rows of `import`, and values with a hyphen in `txn`

Status: fixed

**Found by.** Independent model tests of the command line. This file covers only the items of `import` and `txn`.

**How it showed.** `import` stored rows with `"delete": true` or `"ttl_ms": 0`, stored U+FFFD for invalid UTF-16, and
refused an unchanged export with `--ignore-field ttl_ms`. `txn --put k -x` was refused.

**Cause.** The list of deletion fields lacked `delete`, and 0 counted as unset. The decoder replaced malformed text. The
digest was computed after the field was dropped. `--put` allowed only negative numbers.

**Fix.** Both fields are refused by name. Malformed text becomes an invalid byte, which the parser reports with its
line. The digest takes the time to live from the row. `--put` takes a leading hyphen, except in `-h` and `--NAME`, which
follow an empty shell variable.

**Test.** Three tests in `tests/cli/misreads.rs`.
