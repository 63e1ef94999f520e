# BP5: two commands mishandle a storage quota

Status: open

- **Found by** an independent model test of the usage and of upgrades.
- **Symptom.** Against servers of 0.1 or 0.2, `tenant limits --storage-bytes` removes the tenant's other limits and exits with 0. `restore` cannot undo writes that have exceeded the quota, even if it would shrink the tenant.
- **Cause.** From reading: those servers ignore `limit_names` and replace all limits, and the command does not compare the result. Above the quota, every transaction with a put is refused, whatever it replaces.
- **Test.** `test_storage_limit_keeps_other_limits_on_node_of_release_0_2` and `test_restore_undoes_writes_that_exceeded_the_quota` in `tests/known_issues`, expected failures. The first hides `limit_names` from a node of this release.
