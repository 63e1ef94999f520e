# RK2: the blocking client stored the raw values of a subclass of `dict`

Status: fixed

- **Found by** an independent model test of the fix of G10, which caused it.
- **Symptom.** `put_many` and `transact` committed other values than `values[key]`.
- **Cause.** `dict(argument)` copies the storage of a subclass without calling its `__getitem__`.
- **Fix.** Each value is read by its key. `list(argument)` does call the `__iter__` of a subclass, and is unchanged.
- **Tests.** `test_dict_subclass_supplies_its_converted_values`. `test_list_subclass_supplies_its_converted_keys` also passed before.
