# X5: a server that ignores checksums acknowledged a damaged segment

Status: fixed

- **Found by** independent testing of release 0.3.
- **Cause.** SeaweedFS and moto ignore `x-amz-checksum-crc64nvme`, and nothing tested that.
- **Fix.** Each S3 client uploads only with a checksum whose mismatch it has seen the server reject. See [bucket-tests.md](../bucket-tests.md).
- **Tests.** `uploads_have_a_signed_md5_if_the_server_verifies_only_that` and `nothing_is_uploaded_until_the_server_has_rejected_a_damaged_body`.
