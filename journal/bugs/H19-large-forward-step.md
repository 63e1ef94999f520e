# H19: current request IDs and times are refused after a large forward step

Status: given up

**Found by** independent testing of release 0.2. After every clock steps forward by 10 minutes, writes with a current request ID and reads at a current time fail for about 30 s. A resumed virtual machine looks the same.

**Cause.** The commit clock follows a step above `--max-clock-step` only after a twentieth of the excess, because no process can tell a right step from a wrong one.

| Option | Why not |
|---|---|
| Follow at once if the hosts' clocks agree with the bucket's | They often share a source. A wrong step then refuses right request IDs for ten times its size, instead of a twentieth |
| Answer a read at the new time | A time must resolve to one txid forever, so the commit clock must pass it first |
| Accept a request ID from the new time | A successor finds IDs by the commit times of their segments. It would miss this one, and apply its repeat again |

**Why no fix is possible for reads.** While a step is held back, a wrong and a right one look alike to every process. A read at the new time must resolve to the same txid forever, so answering it
moves every later commit time past it, which is following the step. The promise that commit times hold a large step back therefore implies this refusal, and `--max-clock-step` selects between the two.

**Why writes stay refused.** The same two histories decide it. After a wrong step the ID is 10 minutes in the future, and the API promises to refuse one that is over 5 s ahead. After a right step it is current.
No process can tell them apart, so accepting it needs a weaker promise. That is possible, but was not attempted: the checkpoint would have to name the segments that hold such IDs until the commit clock has passed them,
for 100 days after a wrong step of 100 days, or a repeat would be applied twice. The refusal is `unavailable`, so it loses nothing and is no wrong answer.

**Changed.** Once the sequencer has read the bucket's new time, which takes up to 2 s, such a request ID gets `unavailable` instead of `invalid_argument`, so callers repeat it. The clients create IDs on the store's clock, and are not affected.

**Test.** `request_id_beyond_a_step_that_is_held_back_can_be_repeated` in `crates/logkv-log/tests/log/clock_takeovers.rs`.

`test_writes_succeed_after_bucket_and_client_clocks_step_10_minutes` in `tests/known_issues` shows what is still open, as an expected failure.
