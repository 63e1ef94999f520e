# SE20: a tenant with many tokens stalled the sequencer with refused transactions

Status: fixed

- **Found by** an independent model test of tenants, on the running programs. It is what the fix of [SE11](SE11-refused-transactions-stall-sequencer.md) had left.
- **Symptom.** A tenant with `writes_per_s` 100 sent fenced transactions through 128 tokens. Another tenant's puts and gets failed for 27 s, with takeovers.
- **Cause.** Each token had about 1% of the appender's time for refusals, and nothing bounded their sum.
- **Fix.** A refusal is also charged to a budget of its stored tenant, which equals that of four tokens. So one token still cannot stop the commands of another.
- **Cost.** Four or more tokens that keep being refused throttle their tenant's other bulk commands. A tenant has at most about 2,000 puts waiting for a size.
- **Rerun.** It is not conclusive. On a debug build at a load average of 90 to 100, no request of the other tenant failed and the epoch stayed, but one put took 6.4 s. One took 6.2 s in the control with one token too.
- **Test.** `refusals_of_many_tokens_are_bounded_but_one_token_leaves_a_budget_for_the_others` in the sequencer's log tests, which failed without the fix.
