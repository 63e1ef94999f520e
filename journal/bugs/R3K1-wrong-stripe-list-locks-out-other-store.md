# R3K1: one command with a wrong stripe list locks out an intact store of release 0.2

Status: open

- **Found by** an independent model test of the fixes, on the running programs.
- **Symptom.** Stores A and B of release 0.2 have two stripes each. After one `verify` with the list A1,B2, the sequencer and `verify` refuse B's correct list: "stripes 1 and 2 belong to different stores". Release 0.2 finds B intact.
- **Cause.** Since 1f10040, `check_list_ids` in `crates/logkv-storage/src/striped.rs` writes `stripe-list-id` to every stripe without one, before any proof that they belong together, also in read-only commands. B2 gets A's ID, and B1 later gets a new one.
- **Fix.** None was attempted, for lack of time. IDs could be created only with a new store, or after the sequencer has recovered the log.
- **Remedy.** Delete `stripe-list-id` under the store's root on each of its stripes. In one run, `verify` then passed and the store started.
- **Test.** `test_verify_with_wrong_stripe_list_leaves_other_store_usable` in `tests/known_issues`, an expected failure.
