# Q1: every simulated watch could give up on a clock step

Status: fixed

**Found by** a review of the tests' history. After two seeds failed, any watch could abandon a start that got "has not followed a clock step", so a stuck commit clock passed.

**Fix.** A watch gives up only if the log's first commit precedes the simulation by more than `--max-clock-step`. That was the case of those seeds: the store was created under a clock
that was 100 days behind. Any other watch retries until the liveness check fails.

**Test.** The simulator's seeds, through `was_store_created_in_the_past`.
