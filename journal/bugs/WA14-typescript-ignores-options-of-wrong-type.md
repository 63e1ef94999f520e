# WA14: the TypeScript client ignored options of a wrong type

Status: fixed

- **Found by** an independent model test of the clients, on the running programs.
- **Symptom.** `get(key, date)` returned the latest value, and an `ifTxid` in a `Map` or in a promise was dropped.
- **Cause.** `checkProperties` looked only for unknown properties, and such objects have none.
- **Fix.** Options and maps of keys are refused if they are a built-in object, an iterable or a thenable. A map of keys that is an instance of a class is also refused if it has no entries of its own, since `conditions` would be
  empty. `signal`, `tokenId` and the `timeoutMs` of `readBatch` had no check of their type either.
- **Rejected.** Only plain objects as options: an instance of a class satisfies the declared types.
- **Cost.** A few checks in each call, not measured.
- **Tests.** `clients/typescript/tests/arguments.test.ts`.
