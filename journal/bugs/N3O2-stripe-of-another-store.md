# N3O2: a process accepted the stripe of another store

Status: fixed

**Verdict in release 0.4.** Stripes without a list ID are compared by the store's ID, which is in the descriptor and in every segment. That writes nothing, and needs no step for a store with a segment on each stripe, unlike a command that labels them. A stripe without a segment proves nothing, and is refused until the operator creates `stripe-list-id`. `wrong_list_of_release_0_2_is_refused_and_changes_no_stripe` replaces the expected failure. With two stores that the binary of 0.2 had created, both mixed lists were refused, and both right ones opened.

The rest describes release 0.3.

- **Found by** an independent model test of the operator's tools.
- **Symptom.** A node whose list had the second stripe of another store started, indexed into it, and left both stores failing `verify`.
- **Cause.** A stripe's label held only its index and the stripe count.
- **Fix.** Each stripe has the random ID of its list in the object `stripe-list-id`, and a process refuses stripes whose IDs differ. An ID in the label would have locked out release 0.2,
  and left its stores without one.
- **What remains.** A list that mixes two stores of release 0.2 is accepted, as it is by that release. The first fix gave those stores an ID when they were first opened, and one wrong list then locked out an intact store ([R3K1](R3K1-wrong-stripe-list-locks-out-other-store.md)).
  A successful recovery of the log does not prove a list either, since it may read nothing from the wrong stripe.
- **Test.** `stripe_of_another_store_is_refused` in `crates/logkv-storage/tests/storage/stripes.rs`. Until release 0.4, the expected failure `test_list_that_mixes_stripes_of_release_0_2_is_refused` showed what remained.
  Without the comparison of the IDs, the first test fails because the mixed list opens.
