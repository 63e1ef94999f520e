# P4: `audit` refused unchanged exports

Status: fixed

**Found by.** An independent model test of the operator's commands, on the unchanged programs.

**How it showed.** It refused a history with a large transaction, and the export of an empty snapshot.

**Cause.** A line was limited to the size of one value. An empty snapshot is an empty file, which names no tenant.

**Fix.** The limit for `audit` is that of a transaction. With `--tenant` or `--prefix`, an empty file is compared with
the latest snapshot. Without them it stays an error, since a failed export is empty too.

**Test.** `audit_accepts_the_largest_transaction_and_an_empty_snapshot` in the command line's tests.
