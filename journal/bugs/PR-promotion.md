# PR1 to PR8: copies and promotion

An independent model test found these on 09ebae6a, with separate processes. Each failed at least twice, and passed without its trigger. No planned promotion that succeeded
lost a write, in 15 of them under kills and pauses. The later fixes are in [HG2](HG2-promotion-fences-unusable-copy.md) (PR1, PR8), [SE2](SE2-copy-accepts-revoked-token.md) (PR3)
and [DL3](DL3-forced-promotion-drops-readable-writes.md) (PR6).

| Bug | Trigger and effect | Cause |
|---|---|---|
| PR1 | The old region's nodes start directly after its follower. They stay fenced, so after the move back neither region serves | `follow_copy` runs only at a node's start |
| PR2 | A follower's source is fenced, and then becomes a copy. The third copy reports no lag while it is 35 s behind, and accepts a revoked token | Only a follower's start checked that its source is no copy |
| PR3 | A node starts on a backup before its first follower, which later stops. It accepts a token that was revoked 35 s earlier | As PR1 |
| PR4 | The source has expired a segment that the copy lacks. `promote` fences the source, and only then fails | It checked that only for a base older than 30 s |
| PR5 | `backup --follow` refuses a fenced source that was once a copy | It read the old record before the conversion |
| PR6 | `--force` with a source that fails only PUTs loses readable writes, and reports that | A failed PUT abandons the source |
| PR7 | After `--force`, a lost txid reads another value, and a condition on it commits | Both regions claimed in the same second, so their txid ranges start alike. Fixed as [WA1](WA1-forced-promotion-reuses-lost-txids.md) |
| PR8 | A `promote` resumes after a move back, fences the live store and exits with 0 | It uses the copy's record from before its pause |

A promoted copy's records and bases were also not deleted after 175 s, with a retention of 5 s.
