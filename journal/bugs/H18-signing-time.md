# H18: a step of the hosts' wall clocks stopped the store

Status: fixed

**Found by** independent testing of release 0.2 on MinIO. With the hosts' clocks 16 minutes ahead, no write or latest read succeeded.

**Cause.** `object_store` signs with the wall clock and has no setting for an offset. S3 refuses a signature that is over 15 minutes from its own time, and the refusal was final.

**Fix.** A 403 whose `Date` is over 4 minutes from the signing time sets an offset. The request is then signed again with `aws-sigv4` and repeated once, and so are later ones signed, until a refusal shows that the
wall clock is right again. The cause is taken from the date because a HEAD has no body.

**Cost.** Nine small dependencies, and a copy of each request's headers. Requests for temporary credentials still use the wall clock.

**Test.** `requests_succeed_whatever_the_offset_of_the_bucket_clock` in `crates/logkv-storage/tests/storage/signing.rs`. Its server checks only the time; MinIO accepted the new signatures in the original reproduction.
