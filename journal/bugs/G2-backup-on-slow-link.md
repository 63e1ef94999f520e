# G2: `backup` times out on a slow link

Status: fixed

**Found by** an independent test of the operator's tools, at 100 Mbit/s.

**Symptom.** The backup of a stopped store of 405 MB failed with timeouts in each of three runs.

**Cause.** It started 512 transfers at once, at the priority that duplicates each slow one. They shared the link, so all timed out together. A segment's size was given as 0, so its timeout never grew.
The verification read 64 segments in the same way.

**Fix.** The copies and the verification's segment reads go through a transfer window that starts at its minimum, 32 MiB, and grows while transfers are fast. A segment counts as 1 MiB.

**Cost.** A backup on a fast link needs four more round trips to reach its full concurrency.

**Slower links and larger segments** needed the fixes of [H5](H5-resuming-watches-never-catch-up.md) and [RX5](RX5-flush-fails-on-10-mbit-link.md); see [N2O1](N2O1-backup-of-large-segments.md).

**Layers that are replaced faster than they are copied.** Each round needed the newest layers, so none of the 50 completed. From the third round on, a shard whose layers have gone gets new ones in the
copy, built from the copy's log: from the last image if its closed windows were copied, and otherwise from its snapshots. The copy's checkpoint names the new manifest. The first two rounds still report a lost object.
This costs another pass over the copy's log. A pin in the sequencer was rejected, because a killed backup would hold the store's deletions back.

**Not measured.** The rebuild has run only in virtual time. On the running programs, backups during writes needed one round at 10 and 16 Mbit/s. At 5 Mbit/s one was stopped, unfinished, after 270 s:
each of the three rounds copies what was written during the one before. No backup has run at the peak load. One that is slower than the log's growth can still lose its oldest segments to the retention in every round.

**Tests.** `backup_and_its_verification_complete_on_a_slow_link` and `backup_builds_the_layers_that_are_replaced_before_it_copies_them`.
