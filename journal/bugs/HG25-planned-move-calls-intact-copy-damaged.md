# HG25: a planned move calls an intact copy damaged

Status: open

- **Found by** an independent model test of the fix of HG19, of which it is a regression.
- **Symptom.** With a follower whose `--deletion-delay` was 1 s, and GETs of the copy that took 1 to 3 s, `promote` failed after 160 s and advised a new copy. `logkv verify` found no problem. It fences nothing and loses nothing, and succeeds with the default delay of 24 h.
- **Cause.** `require_intact_copy` verifies one base, whose layers the follower deletes meanwhile. Its fourth attempt reports damage, although the base has been replaced again.
- **Not tried.** Following the newest base in rounds, as `logkv verify` does.
- **Test.** None yet.
