# N3O2: a process accepted the stripe of another store

Status: fixed

- **Found by** an independent model test of the operator's tools.
- **Symptom.** A node whose list had the second stripe of another store started, indexed into it, and left both stores failing `verify`.
- **Cause.** A stripe's label held only its index and the stripe count.
- **Fix.** Each stripe has the random ID of its list in the object `stripe-list-id`, and a process refuses stripes whose IDs differ. An ID in the label would have locked out release 0.2,
  and left its stores without one. They get theirs when release 0.3 first opens them, so that one start still trusts its list.
- **Test.** `stripe_of_another_store_is_refused` in `crates/logkv-storage/tests/storage/stripes.rs`.
