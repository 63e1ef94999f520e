# N5O3: a copy whose bucket's clock lags answers reads at lost txids

Status: fixed for a copy by `logkv backup`, which has its own [lane](../txid-ranges.md#lanes). For others, that entry has the bound

- **Symptom.** A copy starts on a bucket whose clock lags by less than the copy's age. Its gap ends below txids of the lost history, so it can answer reads at those.
- **The argument.** This needs a wrong bucket clock, which the assumptions exclude. Two histories with equal buckets and clocks can differ only by randomness, and 53 bits leave too little.

## Review by a model that did not write the argument

- **A lag below the copy's age: holds.** Everything that the sequencer reads equals an ordinary restart at that earlier time. A random skip at every start would have to exceed any lost history, and would put the txids ahead of the clock of every later restore.
- **A clock at or below the copied txids: fails.** The sequencer can see that, and it is rare enough for a random skip. The assumptions also allow it, since they allow short steps: one claim during a step of 100 days forward
  leaves the txids ahead of a right clock for 100 days. A range that starts at the larger of the next txid and the clock would let every restore in that time reuse txids.
  The [txid clock](../txid-ranges.md) therefore takes a lead over the bucket's, in whole days instead of at random.
