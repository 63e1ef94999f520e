# W10: `scan --cursor` printed empty values

Status: fixed

**Found by.** An independent model test of the clients.

**How it showed.** With the cursor of a `--keys-only` scan, every value was printed as empty.

**Cause.** The command formatted rows by its own flags, and the server scanned by the cursor's. The order of a reverse
scan's common prefixes was wrong for the same reason.

**Fix.** The command takes `keys_only`, `reverse` and `delimiter` from the cursor, with the function that the HTTP
interface uses.

**Test.** `cursor_alone_prints_rows_in_the_format_of_its_scan` in the command line's tests.
