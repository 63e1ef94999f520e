# WA1: after `promote --force`, a lost txid named another write

Status: fixed between a store and its copy by `logkv backup`. Between stores that nothing tells apart, a [small probability](../txid-ranges.md#sublanes) remains in format 5, which no rule can make 0. In format 4 a collision can still be certain

- **Found by** an independent model test of promotions, on the running programs (PR7). Two running copies, a surviving standby and a wrong bucket clock ([N5O3](N5O3-restore-under-lagging-bucket-clock.md)) were stated limits.
- **Symptom.** A read at a lost txid returned another value, and a condition on it committed.
- **Cause.** An epoch's txids depended only on the second of its claim, whichever bucket it was in.
- **Fix.** [Lanes](../txid-ranges.md#lanes): an opened copy assigns only the half of each second's txids that its source does not. Every epoch also starts at a random txid. Both work in format 4.
  A predecessor's write after the claim no longer passes for a step of the clock, which had put the txids a day ahead of every older backup.
- **Cost.** An epoch averages at most 1.9 million writes per second, not 3.8. After each 2 million, writes wait for the next segment's cut, and format 4 keeps another gap of 40 bytes. A takeover lists `copy/records/`, beside its other requests.
- **Failed attempt.** A lead of 30 days for each lossy promotion, counted in the claim. It changed format 4 and expired, and a restore of an older backup started below the promoted store's txids.
- **Second fix.** In format 5 each epoch uses a random [sublane](../txid-ranges.md#sublanes), as wide as its rate needs. That page has the options and the costs. It needs no new field.
  `equal_stores_rarely_share_a_txid_when_one_reaches_the_seconds_of_the_other`, `kept_gaps_refuse_exactly_the_skipped_txids_at_changing_rates`, `restore_is_above_the_lost_txids_of_a_sublane` and `epoch_uses_a_narrow_part_of_each_second_and_widens_it_for_a_burst` test it.
- **Tests.** `running_stores_that_claim_in_the_same_seconds_share_no_txid`, `epoch_that_fills_a_block_continues_in_its_lane`, `running_source_and_its_copy_share_no_txid_under_any_clocks`,
  `equal_stores_that_claim_in_one_second_start_at_different_txids` and `write_of_the_predecessor_after_the_claim_raises_no_lead`.
  `test_two_copies_of_one_store_use_different_lanes` in `tests/known_issues` is an expected failure. It checks the lanes, since only different ones exclude a shared txid.

## What remains

**A restored store that is backed up before its first start** shares its lane with that backup, as an independent model test showed: one txid named two writes after one handoff. Until a cluster starts on it,
a restored root is a backup, and the copy of a backup takes the lane opposite to the first original, which may still run. So both are copies of one store, and two lanes cannot separate three stores.

**No rule makes a collision impossible.** Start two snapshots of one bucket at the same moment, under one URL behind two name servers, each with its own processes and the same clients' requests.
Every input of the two is equal, apart from their random bits, and neither can reach the other. So the sets of their first N txids are two independent draws from one distribution.
At most k = floor(M / N) sets of N among M txids are pairwise disjoint. By the theorem of Motzkin and Straus, two independent draws are then disjoint with a probability of at most 1 - 1/k.
So they share a txid with a probability of at least N / M. With M = 2^53 that is tiny but not 0, and nothing inside either store can detect it.

**The present rate is about 9 times that bound.** A restore must start above its lost txids without knowing them, so txids stay just below the txid clock, and M is about 4 million for each second of running.
For two stores at 120,000 writes per second the bound is then 3%, and at 1,000 it is 0.025%. Sublanes give at most 26% and 0.22% for each pair of epochs, and no less than 0.13% at lower rates. The proof covers only that some probability remains.
An epoch still uses its whole lane in format 4, where release 0.4 would keep a gap for every second, and during a burst that reaches the end of a block, which takes over 300,000 writes per second. There the collision can be certain.

| Option | Verdict |
|---|---|
| A copy that its modification times or its location show takes the other lane | The detection is built for times ([WA3](WA3-restored-store-resolves-lost-time.md)), and not used for lanes. With two lanes it only moves the collision: a store that was moved by another tool would enter the lane of its own backups, which today share no txid with it |
| The lane follows from a hash of the location | The same, half of the time. The URL is also not the same on every host, nor different for a snapshot |
| The source gives each backup its own lane | Backups are read-only on the source, and one backup can be restored twice |
| Each epoch draws a random narrow lane, and widens it when its rate needs that | Built, as sublanes |
| Detection | Cursors and the clients name their claim, and so do detect it. A bare txid has no bits left for that |

## Verdict of an independent model review

**The proof is sound, and covers only a probability above 0** for stores with equal inputs. The sublanes match their description. The failed attempt concerned the part that the lanes have fixed. **Fixes were left to try:**

- In format 4, `min_sublane_width` is `None`, so a collision can be certain. The jump to a random txid whenever the epoch's writes double, which [txid-ranges.md](../txid-ranges.md#sublanes) lists, needs no new format.
- An epoch that has once reached the end of a block keeps `sublane = None` until it ends. It could draw a new sublane once its rate has fallen.

The probabilities hold for one pair of epochs, and add up over the takeovers of both stores.

## Attempts after that review

Each figure is the share of pairs of epochs that have a txid in common, from the allocator `TxidRange` on simulated time.

### Jumps in format 4: built, and not kept

Whenever its writes had doubled, from 1,000 on, an epoch skipped to its own offset in a random second between its current one and 3 s before the clock. That kept 11 to 14 more gaps in a day.
It worked on the real programs: a node and a standby of release 0.4 read the same history and refused the same txids. These are 100 by 100 epochs of one day, whose claims are d apart.

| Writes per second | | d = 0 | 1 s | 1 minute | 1 hour | 12 hours |
|---|---|---|---|---|---|---|
| 1,000 | Whole lanes | 100% | 100% | 0 | 0 | 0 |
| | Jumps | 5.3% | 4.2% | 4.1% | 3.5% | 0 |
| 10,000 | Whole lanes | 100% | 100% | 100% | 0 | 0 |
| | Jumps | 38% | 33% | 29% | 17% | 0 |
| 120,000 | Whole lanes | 100% | 100% | 100% | 100% | 0 |
| | Jumps | 99.9% | 99% | 99% | 85% | 4% |

Jumps help only stores that claim within seconds or minutes of each other, leave the collision almost certain at the reference rate, and make one likely for stores that today cannot have any.
The console of 0.4 would also show each jump as a burst of writes. Format 4 lasts only until `upgrade-format 5`, so it keeps whole lanes.

### A sublane after a burst: kept

Once an epoch in its whole lane has used one block for 10 s, it skips to its first offset two seconds later, and starts a sublane of the least width there. That keeps one more gap, and needs no new rule for readers.
After 2.5 million writes in one second and an hour at 1,000 per second, an epoch shared a txid with 100% of those that claimed 2 s later, and now does with 0.14%. For those that claim a minute later, it was 0 and is 0.14% too.

A first version returned as soon as the clock allowed it. That could be in the middle of a burst, whose rest then fixed a sublane of over 200,000 txids.

**A store that passes through the burst's own seconds still collides,** in 100% of the pairs. No allocation within one lane avoids that for a sustained rate: above a million writes per second,
two stores that both keep up with the clock need more txids than the lane's 2 million. `epoch_returns_to_a_sublane_after_a_burst_that_has_filled_a_block` is the test.

### The factor of 13: now 9

These are 150 by 150 epochs or more, which claim in one second and write for 7 s, with one second at 1.25 times the rate.

| First offset | 1,000 writes per second | 10,000 | 120,000 | 300,000 | Epochs with a write that waited for the clock |
|---|---|---|---|---|---|
| Among 1,000,000, as before | 0.32% | 3.2% | 34% | 71% | None |
| Among 1,500,000: kept | 0.20% | 2.1% | 23% | 52% | None |
| Among the whole block | 0.16% | 1.6% | 24% | 75% | 0, 1%, 6% and 18% |
| A multiple of 2,048 among 1,000,000 | 0.21% | 3.1% | 34% | 71% | None |
| A multiple of 16,384 among 1,000,000 | 1.6% | 1.6% | 34% | 71% | None |

Alignment gains only at the one rate that fits it, and an epoch draws its offset before it knows its rate. The factor of 2 for the lanes is what keeps a store and its backup apart for certain.
The cost of the kept option: above 476,000 writes per second in an epoch's first second, a write can wait up to 1 s for the next block. That began at 950,000. `first_txids_spread_over_three_quarters_of_a_block` is the test.
