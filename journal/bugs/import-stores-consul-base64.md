# `import` stored the Base64 text of Consul's HTTP rows

Status: fixed

- **Found by** an independent model test, before any release had it.
- **Symptom.** Without `--format consul`, a row of `/v1/kv/?recurse` from which a filter had removed `Flags` was accepted, with its value still encoded.
- **Cause.** `Key` and `Value` had become valid in every format, and only `Flags` marked a row as Consul's.
- **Fix.** `CreateIndex`, `ModifyIndex` and `LockIndex` mark it too. A row with only a key and a value shows no origin, in either spelling.
- **Test.** `response_of_the_http_api_of_consul_is_decoded`, which fails without the fix.
