# D2L1: large writes never committed while the sequencer's link to the bucket was slow

Status: partly fixed

- **Found by** a model's search for fixed timeouts around work of unbounded size, on the running programs.
- **Symptom.** Eight clients each repeated a transaction of 3.2 MB. At 50 Mbit/s none committed in 100 s, despite 648 MB of uploads, and the sequencer ended one epoch after another.
- **Cause.** Up to 32 MiB of segments and their duplicates shared the link. An epoch ends after 8 s without a commit, and the next began in the same way.
- **Fix.** Segments are under the upload limit of [RX5](RX5-flush-fails-on-10-mbit-link.md), which outlives an epoch and also counts a slow upload that is cancelled. All eight then committed within 26 s, in the second epoch.
- **Cost.** After an upload of 64 KiB or more has timed out, such segments are uploaded one at a time and without duplicates. The limit at least doubles with each round of fast uploads.
  Uploads that hang for a few seconds can therefore end an epoch ([R2L2](R2L2-hanging-uploads-end-epoch.md)).
- **Remains.** One segment must still arrive within 8 s, and concurrent writes form segments of 16 MiB and more. At 10 Mbit/s the same load commits nothing. By arithmetic it needs about 20 Mbit/s.
  No fix was attempted. The timeout could double after each epoch that it ends.
- **Tests.** `segments_complete_on_a_slow_link_although_their_caller_abandons_slow_uploads`. `test_large_writes_commit_on_sequencer_link_of_10_mbit` in `tests/known_issues` shows the rest.
