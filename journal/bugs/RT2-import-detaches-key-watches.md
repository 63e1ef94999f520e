# RT2: an import of unwatched keys silenced its tenant's watches

Status: fixed

- **Found by** an independent review of the fix of I4, on the running programs.
- **Symptom.** With 40,000 watched keys of 60 lengths, a delivery took as long as an import of other keys, up to 28 s.
- **Cause.** Each change was looked up, and charged, once for each watched length. Each commit exceeded the limit and detached every narrow watch.
- **Fix.** A key's watches cost one lookup of the whole key, and are never detached for their cost. For prefixes, an ordered set skips the lengths at
  which none can match.
- **Cost.** A second copy of each watched prefix, and one more lookup for each change of a tenant with narrow watches; not measured. Keys that nearly
  match prefixes of many lengths still count against the limit.
- **Tests.** `unwatched_keys_detach_no_watch` in `changes/dispatcher.rs`. `each_watch_gets_exactly_the_keys_that_it_selects` guards the skipping.
