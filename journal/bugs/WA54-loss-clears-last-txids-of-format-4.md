# WA54: a recorded loss of usage cleared the last txids of format 4

Status: fixed

- **Found by** reading. A script on the running programs confirmed it.
- **Symptom.** A tenant's last transaction was a delete in format 4. After `upgrade-format 5` and the loss of any usage record, its `last_txid` was that of an earlier put for good.
- **Cause.** A loss removes the size of every row, so that each tenant is measured again. A row `_last_txid/NAME` holds its txid as a size ([WA15](WA15-last-txid-decreases.md)).
- **Fix.** A loss leaves those rows alone. An earlier build of 0.5 may have stored an archive with the cleared rows just before a takeover. Its successor continues from that archive, and does not call it corrupt. No test covers that takeover.
- **Cost.** One comparison of a prefix for each row at a loss. After a recorded loss, a successor accepts an archive that differs from its own totals only in those rows, and copies both totals once to compare them. No stored format changes. The time was not measured.
- **Test.** `last_txid_of_format_4_outlasts_a_recorded_loss` in `tests/format/last_txids.rs`, which failed without the fix.
- **Since.** [WA53](WA53-last-txid-decreases-during-damage.md)'s upper bound covers those txids too, and its tests replace that one. The rows are still kept, so that every build computes the same archives.
