# A backward step of a copy's bucket clock deleted layers of retained bases

Status: fixed

- **Found by** an independent model test of copies, by reading. A test on virtual time confirmed it; it was not shown on a real bucket.
- **Symptom.** `promote --through` a state shortly after the step would have yielded a store that lacks a manifest or a layer.
- **Cause.** The expiry reads only the oldest and the newest base, and keeps what was uploaded after the oldest had started. After a step, those uploads appear older.
- **Fix.** A pass lists the retained records. If one is older than its predecessor, it keeps everything from a minute before that record's time on.
- **Cost.** One listing request for each 1,000 records in each pass. After a step, some layers stay until the step is older than the deletion delay.
- **Not covered.** A step that is undone before the next record, or after which a run uploads and then stops for over a minute.
- **Rejected.** Reading every retained base needs no clock, but a follower stores one every 2 s.
- **Test.** `backward_step_of_the_destination_clock_deletes_no_layer_of_a_retained_base`.
