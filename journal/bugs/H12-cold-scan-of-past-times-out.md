# H12: a cold scan of the past times out

Status: fixed

- **Found by** independent testing of release 0.2 on the running programs.
- **Symptom.** A scan at a retained txid, over uncached keys with 1,000 versions each, is `unavailable` on an idle cluster. Diffs, reverse scans and delimiters use the same merge.
- **Cause.** A page sends its bucket requests for one key after another, and has no time limit (`logkv-index/src/read/scan.rs`).
- **Fix.** The merge reads the clock after each move that may have waited, and ends the page at its next key after 3 s. The API already allowed short pages.
  A first limit of 2 s cut short the page of an existing test, which needs longer.
- **Cost.** Such a scan is no faster: it still takes one or two requests for each key.
- **Test.** `cold_pages_of_the_past_end_within_the_request_timeout_and_omit_no_key`, in both directions, with a delimiter, and for a diff.
