# D2K3: `AsyncClient.transact` stored the raw values of a subclass of `dict`

Status: fixed

- **Found by** reading the fix of [RK2](RK2-dict-subclass-bypassed.md). A test then confirmed it.
- **Symptom.** With a subclass that overrides only `__getitem__`, `transact` used other values, deltas, versions and times to live than `mapping[key]`.
- **Cause.** `dict.items()` and `dict.get()` do not call it.
- **Fix.** Both clients read every mapping with one function, `load_mapping`.
- **Test.** `test_async_transaction_reads_each_mapping_by_key`.
