# RS2: a killed import overwrote the next one after a takeover

Status: fixed

- **Found by** an independent review of [M14](M14-killed-import-commits-late.md)'s fix, on the unchanged programs.
- **Symptom.** The sequencer accepted a killed import's transaction, refused the next import's fence, and was killed during its upload. A paused node then
  sent the transaction to the successor, and it replaced the corrected row.
- **Cause.** "`request_id` was already used for a different write" was answered for an uncommitted write, and the fence takes it for a commit.
- **Fix.** As in [RS1](RS1-write-commits-after-request-id-expired.md), the answer waits until everything accepted is committed.
- **Cost.** That error takes up to one commit.
- **Test.** `write_that_never_commits_does_not_refuse_another_with_its_request_id` in the log's tests.
