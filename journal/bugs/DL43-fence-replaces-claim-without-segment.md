# DL43: a fence replaces the claim of an epoch that has no segment yet

Status: the lost writes are fixed in format 6. They remain in format 5, and stale reads after a handoff in both

- **Found by** an independent model test, from the limit that [DL38](DL38-forced-promotion-needs-gets-to-find-lost-claim.md) names. Release 0.5 has it too.
- **Trigger.** A sequencer claims epoch 2, and the upload of its first segment is delayed. A node reads that claim. Another program then deletes `epochs/0000000002`. `logkv promote` runs before the upload arrives.
- **Symptom.** The command prints `the source is fenced, and no write is lost`, also without `--force`. The source then acknowledges writes until its processes are stopped.
- **Cause.** No object shows epoch 2, so the terminal claim takes its name. The holder probes only the claim of epoch 3, and the seal ends only epoch 1.
- **Workaround.** Stop the source's processes after a promotion, as the documented steps do.
- **Test.** `test_fence_stops_the_sequencers_of_a_claim_that_is_lost_before_its_first_segment`. Both of its cases fail without the fix.

## Fix

`promote` seals slot 0 of the terminal epoch, so the holder commits nothing. That epoch is then empty, and every later claimant already checked the claims of the empty epochs before its own. It now reads them, and stops at a terminal one that its own `promotion_epoch` does not include.
My first version stopped at any terminal claim of format 6, which an existing test of a copied former fence refuted.
It repeats that claim after its own. Without that, an independent model test promoted a second copy without `--force`, since the newest claim was not terminal. That remains possible between the two PUTs.
An ordinary takeover has no empty epoch, and sends no further request.

- **Not in format 5.** After a rollback, release 0.5 needs that slot to make the root a copy.
- **Not covered, from reading.** The successor of a handoff answers barriers before its first segment commits. It learns of the fence only when that upload meets the seal.
- No model has a lost claim.

## Options

The fix is the first, with the check that it lacked.

| Option | Assessment, from reading |
|---|---|
| `promote` also seals slot 0 of the terminal epoch | It stops the holder, but not a standby that has read the lost claim and claims the next epoch. Release 0.5 needs that slot when it converts the root, and a repeat without reads would take the seal for a sequencer's epoch |
| The holder reads its own claim after its first segment, and ends its term | Its standby, or the process itself, then claims the next epoch, and the newest claim is no longer terminal |
| After its first segment, a holder reads the claims from the log's previous epoch to its own. If one is terminal, it repeats that as the next claim | Either the promotion's listings show the segment, or the holder reads the terminal claim. It adds a GET before a takeover's first reply. A handoff's successor replies at its first commit, so it would need to wait too |
| `promote` repeats its terminal claim in the next epoch | It stops the holder and such a standby, and costs a sequencer nothing. But a repeated run, `has_store_evidence` and `check_returned_source` all take the newest claim for the fence, and so does release 0.5. Two lost claims still defeat it |
