# WA41: a follower reported a txid as recoverable after the copy had lost its objects

Status: fixed

- **Found by** an independent model test, as a lead, and shown on the running programs.
- **Symptom.** 100 s after a segment was deleted from the copy, `verify` failed, and the follower reported a lag of 0.1 s.
- **Cause.** A follower never looked at an object again.
- **Fix.** The active follower looks up the descriptor, the last claim, and the segments and layers of the newest state. While one is missing it logs the name, its recoverable txid is 0, and its lag grows, so `LogkvCopyLagging` fires.
- **Rejected.** Exiting, which would end the copy of the log, although a later base may not need the object. Copying the object again: the source may have deleted it, so the report is needed anyway.
- **Cost.** A listing of the unindexed log and a HEAD for each layer of the open windows, every minute. An audit that takes over 0.6 s is repeated after 100 times its duration, at most an hour.
  The retained history and the contents of objects still need `logkv verify`.
- **Test.** `follower_reports_no_recoverable_txid_while_its_copy_lacks_an_object`.
  It failed in a later build with the audit disabled.
