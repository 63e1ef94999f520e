# N3K8: `import` merged the equal keys of two tenants' exports

Status: fixed

- **Found by** an independent model test of the clients, on the running programs.
- **Symptom.** With two concatenated exports, one tenant's value replaced the other's. For a field `Namespace`, the advised `--ignore-field namespace` had no effect.
- **Cause.** Only top-level fields were compared, not `export.tenant`. Those matched in any case, and the option exactly.
- **Fix.** Every export must name the first one's tenant, unless `--ignore-field tenant` is given. The option matches these fields in any case.
- **Cost.** A deliberate merge needs the option.
- **Tests.** `exports_of_different_tenants_are_not_merged` and `advised_option_ignores_a_namespace_field_in_another_case` in `tests/cli/misreads.rs`.
