# M14: a killed import's transaction overwrote the next import

Status: fixed

**Found by.** An independent model test of the operator's commands, on the unchanged programs.

**How it showed.** A paused node delivered the transaction of a killed import after the corrected file had been
imported.

**Cause.** An import puts unconditionally, and only a run of the same input knew the earlier request IDs.

**Fix.** Before it writes, an import reads the tenant's other journals. For each request ID that may still be valid, it
sends the delete of an absent key under that ID. Only one of the two can commit. It does the same for the attempts of
its own journal that it discards. A resumed import does not take such a fence for its transaction. The journal is now
synced before each request, which no test checks.

**Attempts and wrong guesses.** A transaction whose condition fails would leave no trace, but the sequencer remembers a
refusal only for the same content. Waiting until the IDs expire takes a minute. A condition on each key halves the
batches, and never ends beside a writer of one of the keys.

**Cost.** A fence that wins is in the history, as the delete of `KEY.import-fence-ID`. Each transaction waits for one
sync of the journal. An import with another state directory, such as one on another host, does not know the IDs, like
any other client.

**Test.** `late_transaction_of_a_killed_import_does_not_overwrite_the_next_import` in the command line's tests.

**Since release 0.4,** a [fence in the log](../bulk-fences.md) replaces this fix.
