# N2K3: a token that was created was reported as `unavailable`

Status: fixed

- **Found by** an independent model test of the clients, on the running programs.
- **Symptom.** After a lost response, `create_token` raised `UnavailableError`, which means not applied, although the token was listed.
- **Cause.** Both clients, and the node for a proxied gRPC call, treated the call as a read. It has been a write since release 0.2.
- **Fix.** It is `outcome_unknown`, like every other change. A retry still creates another token, and nobody has the first.
- **Test.** `test_creation_of_a_token_without_a_response_has_an_unknown_outcome`, for the Python client.
