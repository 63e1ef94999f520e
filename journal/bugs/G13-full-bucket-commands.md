# G13: `verify` and `rebuild-index` on a full bucket

Status: fixed

**Found by.** An independent model test of the operator's commands, on the unchanged programs. This file covers only
these two commands.

**How it showed.** `verify` checked nothing, and `rebuild-index` neither ended nor printed a message.

**Cause.** `verify` failed with its test of `If-None-Match`. The rebuild shares the indexer's uploads, which are
repeated without end.

**Fix.** `verify` says that it skipped that test. The rebuild ends with the first upload that the bucket refuses as full
or as forbidden.

**Test.** `full_bucket_is_verified_and_ends_a_rebuild` in the index tests.
Without the fixes, its verification fails with `Full`, and its rebuild times out.
