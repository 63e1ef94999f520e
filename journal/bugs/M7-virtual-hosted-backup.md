# M7: with virtual-hosted requests, a backup goes into the source's bucket

Status: fixed

**Found by** an independent test against MinIO.

**Symptom.** `logkv backup s3://backups/monday` succeeded, and `backups` stayed empty.

**Cause.** With `AWS_VIRTUAL_HOSTED_STYLE_REQUEST` and an endpoint, `object_store` sends every request to that endpoint, and ignores the bucket's name.

**Fix.** `backup`, `verify` and `rebuild-index` refuse a URL whose bucket that endpoint does not name, as source or as destination. Deriving a second endpoint from the first was rejected:
it would guess a host name and send the credentials there. The servers are unchanged, since they use one bucket.

**Cost.** With such a service, a copy to another bucket goes through a directory.

**Test.** `backup_refuses_a_virtual_hosted_endpoint_of_another_bucket` in `tests/cluster/stand_in/backup.rs`.
Without the fix, its `backup` exits with 0.
