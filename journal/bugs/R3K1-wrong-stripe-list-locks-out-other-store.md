# R3K1: one command with a wrong stripe list locks out an intact store of release 0.2

Status: fixed

- **Found by** an independent model test of the fixes, on the running programs.
- **Symptom.** Stores A and B of release 0.2 have two stripes each. After one `verify` with the list A1,B2, the sequencer and `verify` refuse B's correct list: "stripes 1 and 2 belong to different stores". Release 0.2 finds B intact.
- **Cause.** Since 1f10040, `check_list_ids` in `crates/logkv-storage/src/striped.rs` wrote `stripe-list-id` to every stripe without one, before any proof that they belong together, also in read-only commands. B2 got A's ID, and B1 later got a new one.
- **Fix.** IDs are created only while no stripe of the list has a label, so opening an existing store writes nothing. A list needs the same ID on every stripe, or none on any.
  Creating them whenever the first stripe is new would still have changed B2 in the list of an empty bucket and B2.
- **Cost.** Stores of release 0.2 never get an ID, which reopens a part of [N3O2](N3O2-stripe-of-another-store.md). If a creation is killed between two IDs and release 0.2 completes it, this release refuses the store until `stripe-list-id`, which the error names, is deleted.
- **Test.** `wrong_list_changes_no_stripe_of_release_0_2` in `crates/logkv-storage/tests/storage/stripes.rs`.
  Without the fix, it fails because a correct list is refused with "belong to different stores".

**Later change.** Commit 257ce42e replaced that test by `wrong_list_of_release_0_2_is_refused_and_changes_no_stripe`.
