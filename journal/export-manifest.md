# How an export describes itself

A snapshot that was cut at a line boundary imported with exit code 0. The file had to name its tenant, range, row count and digest,
and programs written for 0.1.0 had to keep reading it. Those take `key` from every line, as 0.1.0's own `import` does.

## Where the description goes

These options were compared by reasoning; only the last was built.

| Option | Fault |
|---|---|
| A header line and a trailer line | Every existing reader fails on a line without `key` |
| A second file | A pipe has none, and a copy loses it without notice |
| A field in the last row only | A truncated file looks like one that was written by hand, or by 0.1.0 |
| A field in the first row and one in the last | Chosen. The first says that the last must come. A file that lacks both is not detected |

A mark in every row would detect that too. But a full disk, a broken pipe or a partial copy loses one end, and of the pieces that `split` makes, the
first and the last are refused. Only selecting rows on purpose, as with `grep`, removes both. So I left the other rows as 0.1.0 wrote them.

The exporter does not know that a row is the last until the next page is empty. It leaves the latest line without its closing brace, so
it holds no row back, and the output of a failed export ends in a line that no JSON parser accepts. The 0.1.0 binary accepted a new
export of 200,000 rows in a dry run, and the new binary an old one.

An empty snapshot has no row for the fields. I first kept `import` of an empty input a success, so that an empty tenant could be copied.
But `logkv export | logkv import` then succeeds when the export fails before its first row, which is the same fault as before. A line
without `key` for this case alone would break readers rarely, and so late. The export stays empty, and `import` needs `--allow-empty`.

## The digest

It covers the rows as the exporter encodes them, and `import` encodes each row again. A digest of the file's bytes would refuse CRLF,
UTF-16 and `jq -c`, which change no key or value.

It is CRC-32. SHA-256 would not stop a forger either, who can compute it again; only `logkv audit` does, by reading the range from the
store. CRC-32's state is one integer in the resume checkpoint, and a browser has no SHA-256 on a plain HTTP origin.

`audit` compares parsed JSON values, so that a field that is added to transactions later is covered without a change. It took 5.9 s for a
history of 2.6 million changes (one run, debug build).
