# WA55: a copy deleted its intact usage archives after its source had lost them

Status: fixed

- **Found by** reading. A script with `backup --follow` on the running programs confirmed it.
- **Symptom.** The source lost `snapshots/usage/`, and its next sequencer continued without the lost hours. After the deletion delay, the copy deleted its archive of each such hour, which was the last one anywhere.
- **Cause.** An archive was kept only if the newest totals named it as the end of an hour. Totals that are rebuilt after a loss cannot name the hours that they lack.
- **Fix.** The copy and the sequencer also keep every archive whose position is in a lost range. The sequencer would have deleted one that an operator had restored.
- **Cost.** Those of them that end no hour stay too: about 30 for each hour of the retention and the deletion delay at the time of the loss.
- **Not changed.** The periods with lost hours stay `data_corrupt` on the copy, since its totals are the source's ([WA31](WA31-restored-usage-archive-gives-wrong-bill.md)). A loss that 379d0ec5 has recorded has no positions, and protects no archive.
- **Test.** `copy_keeps_the_archive_of_an_hour_that_its_source_has_lost` in `tests/format/lost_usage.rs`, which failed without the fix.
