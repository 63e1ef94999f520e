# P11: the documents contradict each other or the code

Status: partly fixed

- **Found by** a review of the documents' promises.
- **Symptom.** Eleven contradictions were listed for release 0.2. These remain:
  - Relative times use "the node's clock" (`Point` in logkv.proto), or the commit clock (docs/guarantees.md).
  - gRPC has "the same calls" (docs/admin-api.md), yet none for `GET /v1/retention` or `/v1/tenant-metrics`.
- **Cause.** The code or one page changed, and the other page did not.
- **Fix.** Where two pages differed, the one that contradicted the code was corrected.
- **Test.** `test_grpc_has_each_documented_admin_call` in `tests/known_issues/test_administration.py`, an expected failure. It shows the missing gRPC call.
