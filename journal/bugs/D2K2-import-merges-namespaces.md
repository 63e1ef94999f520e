# D2K2: `import` merged equal keys of different namespaces

Status: fixed

- **Found by** an independent model test of the command line, as a lead. A test then confirmed it.
- **Symptom.** Of two Consul rows with the same key in different namespaces or partitions, only the last was stored, and the import succeeded.
- **Cause.** `namespace` and `partition` were ignored like any unknown field.
- **Fix.** Every row must have the first row's `namespace`, `tenant` and, for Consul, `partition`. An absent or empty field equals `default`.
- **Rejected.** Refusing only colliding keys needs memory for every key. Refusing the field itself would refuse the dump of one namespace.
- **Cost.** Rows of several namespaces whose keys do not collide need `--ignore-field`.
- **Test.** `rows_of_different_namespaces_are_not_merged` in `tests/cli/misreads.rs`.
