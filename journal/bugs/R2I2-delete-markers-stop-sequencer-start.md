# R2I2: on a versioned bucket, a sequencer starts slowly or never

Status: fixed

[DL10](DL10-writes-precede-report-of-lost-segments.md) has since removed the limit of 10 s, the late check and their tests: a sequencer always waits for the listing.

- **Found by** an independent review of the fix of [L19](L19-lost-last-segments.md), on the running programs.
- **Symptom.** With 1.2 million delete markers under `index/`, the first write after a start took 26 s. With 3.3 million, none succeeded in 200 s.
- **Cause.** That fix removed the time limit of the check for lost segments. Its listing crosses every marker, and a page that took over 60 s was repeated without end.
- **Fix.** The limit of 10 s is back. The sequencer then starts, the check continues once beside it, and a loss that it finds ends the process. A check that fails within the limit is still repeated before the start, and a store without a checkpoint has no limit ([N3O10](N3O10-late-check-makes-loss-permanent.md)).
  Manifests have random names, so no listing can find them all without crossing the markers.
- **Cost.** The markers add up to 10 s to a process's start, and nothing to a takeover. Beyond that, a sequencer can serve a log whose indexed end is lost, which L19 lists as open.
- **Test.** `sequencer_serves_only_after_a_slow_listing_of_the_index` in `tests/cluster/stand_in/damaged_objects.rs`, and `start_waits_until_a_slow_listing_of_the_index_has_ended` in `src/roles/sequencer.rs`, whose listing outlasts the first timeouts.
