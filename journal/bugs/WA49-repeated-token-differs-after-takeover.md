# WA49: a repeat of `create_token` returned another token after a takeover

Status: fixed

- **Found by** an independent model test of an earlier round of fixes, as a lead.
- **Symptom.** The admin API promises the same token for the same request ID and body. After a takeover, the repeat returned another text with the same token ID. Both were valid.
- **Cause.** A token names the claim of the sequencer at its creation. A repeat took the expiry, the generation and the txid from the catalog's entry, but the claim from its node's current connection.
- **Fix.** The entry stores the claim, in a field that earlier releases skip. A repeat for an entry without it behaves as before.
- **Cost.** 18 bytes in each entry.
- **Test.** `repeated_creation_returns_the_same_token_after_a_takeover` in `crates/logkv-compute/tests/tokens.rs`.
