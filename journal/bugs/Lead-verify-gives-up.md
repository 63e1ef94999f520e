# `verify` gave up while the newest deltas were replaced

Status: fixed

- **Found by** a model's reading of the code, and confirmed in virtual time.
- **Symptom.** If merges replace deltas before they are read, `verify` failed after 10 rounds and reported nothing.
- **Cause.** Each round needed all of the newest deltas. It also read the log's state from its checkpoint again, after which the manifest could be gone.
- **Fix.** A round reads only the new segments. After 10 rounds, a delta of the open window that has newly gone missing under a replaced manifest is skipped, and counted in the report.
  An object that is missing in two rounds in a row is still a problem, and no manifest, image or closed window is skipped.
- **Cost.** Such a run does not check the skipped deltas. It still checks their transactions in the log.
- **Test.** `verification_skips_only_the_deltas_that_were_replaced`.
