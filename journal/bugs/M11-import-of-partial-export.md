# M11: `import` accepted parts of an export

Status: fixed

**Found by.** An independent model test of the operator's commands, on the unchanged programs.

**How it showed.** It exited with 0 for an export without both end lines, a truncated one of 0.1 and one with appended
rows, and wrote 50,000 rows of one without its first line.

**Cause.** Only the rows between the two fields were checked, and a file only if its first 50,000 rows ended between
them.

**Fix.** JSON Lines whose first row has exactly the fields of an exported row, but not `export`, are refused. So is a
row after `export_end` that starts no other export. A file is verified first if an export starts in its first 50,000
rows.

**Cost.** A complete export of 0.1 equals a truncated one of a larger tenant, so it needs `--allow-edited`, as does the
output of a filter such as `grep`.

**Test.** `export_without_its_end_lines_or_with_appended_rows_is_not_imported` in the command line's tests.
