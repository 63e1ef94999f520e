# W9: a PUT with a gRPC content type got 200 and was not written

Status: fixed

- **Found by** an independent test of the clients and interfaces.
- **Symptom.** Over HTTP/2, the response had status 200 and no body, and the key stayed absent.
- **Cause.** The content type alone selected gRPC, whose errors have status 200.
- **Fix.** A gRPC call is also a POST outside of `/v1/`.
- **Tests.** `put_with_a_grpc_content_type_is_written` in `crates/logkv-server/tests/isolation`.
