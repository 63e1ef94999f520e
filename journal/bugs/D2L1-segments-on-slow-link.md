# D2L1: large writes never committed while the sequencer's link to the bucket was slow

Status: fixed

- **Found by** a model's search for fixed timeouts around work of unbounded size, on the running programs.
- **Symptom.** Eight clients each repeated a transaction of 3.2 MB. At 50 Mbit/s none committed in 100 s, despite 648 MB of uploads, and the sequencer ended one epoch after another.
- **Cause.** Up to 32 MiB of segments and their duplicates shared the link. An epoch ends after 8 s without a commit, and the next began in the same way.
- **Fix.** Segments are under the upload limit of [RX5](RX5-flush-fails-on-10-mbit-link.md), which outlives an epoch and also counts a slow upload that is cancelled. All eight then committed within 26 s, in the second epoch.
- **Wrong guess.** That 10 Mbit/s still committed nothing was blamed on segments of 16 MiB. They hold one such write each. The causes were these:

| Cause | Fix | Test |
|---|---|---|
| Writes got txids far ahead of the uploads, so each committed after its caller's timeout | The queue of [R2K4](R2K4-light-tenant-waits-in-sequencer.md) | `large_writes_with_new_request_ids_are_all_acknowledged_on_a_slow_link` |
| One segment had to arrive within 8 s | After a slow upload, it also gets the time for its bytes, down to 1 Mbit/s | `segment_that_needs_longer_than_the_commit_timeout_commits` |
| The HTTP client sent the whole body of an abandoned attempt | Bodies go out in chunks of 128 KiB | `abandoned_upload_stops_sending_its_body` |

- **Cost.** After an epoch has ended with slow uploads, segments of 64 KiB or more are uploaded one at a time and without duplicates. The limit at least doubles with each round of fast uploads.
  After a slow upload, a sequencer whose uploads hang is replaced up to 8 s later for each MB of its oldest segment.
- **Remained after that.** The kernel still sends what it holds of the first epoch's attempts and duplicates, about 1 MB each, and `object_store` gives no access to the sockets. At 10 Mbit/s,
  3 of the 8 writes were then acknowledged within 90 s, in one run. Before, none was.
- **Failed attempt.** A budget of 4 MiB for the hedged uploads, while none completes, still left 33 MB in the kernel, which took 50 s to send. In three runs of 90 s, 0 to 4 of the writes were acknowledged.
  A flush of 100 MB also ran out of attempts in `uploads_are_concurrent_again_once_the_link_is_fast`. It was not kept.
- **Tests.** The first fix has `segments_complete_on_a_slow_link_although_their_caller_abandons_slow_uploads`.
- **Final fix.** [An upload's progress is visible](../upload-progress.md), the oldest uploads go first, and a closed socket discards its send buffer. At 10 Mbit/s all 8 writes are acknowledged
  in 50 to 66 s, in the first epoch. `burst_of_segments_on_a_slow_link_completes_in_order_within_the_commit_timeout` fails without the fix.
- **Limit.** A segment that fits in the send buffer shows no progress, and a backlog of such segments can still end the epoch. `docs/caches.md` states that.
