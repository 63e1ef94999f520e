# DL25: a failed read let `promote --force` omit the fence

Status: fixed

- **Found by** reading, during the fix of [HG36](HG36-forced-promotion-fails-on-unreadable-claim.md), and shown on the running programs.
- **Symptom.** The command exited with 0, and the source kept acknowledging writes that the new store never had. It took a failing GET of the copy's last claim, or of every claim, or a path to the source that failed all reads.
  An independent model test also showed it with refused listings, and random 403s for 3 s, which passed for an absent claim.
- **Cause.** The fence needed a proof of the source's identity, and each failed read counted as a disproof. DL15, DL24 and HG36 had each added another proof.
- **Invariant.** A run omits the terminal claim only if the source has answered no request, a successful read shows that it needs none, or the claim's PUT fails. `promote_copy` asserts that it tries.
  - Where the reads decide nothing, the run fences the location that the copy was made from. It fails for another location, and in a repeat on an opened copy, whose source may have become its standby.
  - A source that answers no read for 0.5 s gets a PUT too, so that "unreachable" does not rest on reads.
  - The claim needs no read. After a conflict with an unreadable claim, PUTs find the first free epoch. A conflict may be a 409 without an object, so they then fill the epochs that they have passed.
  - The final reading needs no claim once the terminal epoch is known, and `origin` shows without a listing that the source is no copy.
  - The output says `NOT fenced`, and JSON has `has_terminal_claim` for a claim without seals.
- **Rejected.** Seals without reads: the segments in flight are unreadable anyway, and a sequencer that cannot read the next claim acknowledged nothing. Failing whenever the reads decide nothing: that is the outage for which `--force` exists.
- **Cost.** A location that another store has taken over is fenced if it fails every read that would show that. A source at another location that answers but cannot be identified now needs a repeat without `--bucket-url`.
  A run may leave a second terminal claim, after which the source needs an empty root to follow.
- **Not covered.** A striped source needs the labels of its stripes for any PUT, and the probe's prefix is `checkpoints/`. Such a source counts as unreachable if it fails every read.
- **Failed attempt.** With each proof as a step of its own, a source that fails GETs and listings took 68 s, above the test's 50 s. After two failed GETs the run now omits the steps that only save time.
- **Tests.** `promotions/fences.rs` has every combination of failed GETs, HEADs and listings under 9 prefixes. `forced_promotion_without_listings_claims_only_in_the_original` now also demands the error.
