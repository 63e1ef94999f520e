# H5: watches that resume together never catch up

Status: fixed

- **Found by** independent testing of release 0.2 on the running programs.
- **Symptom.** 60 watches that resume on a cold node at 100 Mbit/s never receive a transaction. In 100 s the node downloads 1.3 GB for 5 MB of history. Five at a time succeed.
- **Cause.** Each watch downloads its own page (`logkv-storage/src/cache/fetch.rs`). All time out together, and each retry starts from nothing.
- **Fix.** Readers of the same range share one download, and different ranges pass a transfer window. A bucket request times out only while it receives nothing (`logkv-storage/src/progress.rs`),
  and gets no duplicate in its first 5 s while it does. A page of history has no deadline while the node receives bytes from the bucket.
- **Rejected.** Sharing alone does not help watches of different tenants.
- **Cost.** A download on one slow connection is duplicated after 5 s instead of at the hedge delay. A page that the bucket does not answer fails only with its bucket request if other downloads continue.
- **Tests.** `watches_that_resume_together_catch_up_on_a_link_of_4_mbit`, `catch_up_fails_while_the_bucket_is_silent` and `catch_ups_share_the_download_of_a_page`.
