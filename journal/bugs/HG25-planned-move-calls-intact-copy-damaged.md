# HG25: a planned move calls an intact copy damaged

Status: fixed

- **Found by** an independent model test of the fix of HG19, of which it is a regression.
- **Symptom.** With a follower whose `--deletion-delay` was 1 s, and GETs of the copy that took 1 to 3 s, `promote` failed after 160 s and advised a new copy. `logkv verify` found no problem. It fences nothing and loses nothing, and succeeds with the default delay of 24 h.
- **Cause.** `require_intact_copy` verifies one base, whose layers the follower deletes meanwhile. Its fourth attempt reports damage, although the base has been replaced again.
- **Fix.** A problem is damage only if no base has expired meanwhile, or if the next base has it too. After the first problem that an expiry explains, the command follows the source itself, without deletions,
  and the follower stands by. If it cannot take over within 40 attempts, the error names the follower and not damage.
- **Failed attempt.** Following the newest base in rounds, with the code of `logkv verify`. At these delays each manifest was deleted before it was read, in all 20 rounds.
  The takeover first starved too: it read the record that it had checked again, and that had expired. It now keeps that record.
- **Cost.** None unless an expiry interferes. The follower then resumes 10 s after a failed command.
- **Test.** `slow_verification_accepts_a_copy_whose_follower_keeps_deleting_its_bases`.
