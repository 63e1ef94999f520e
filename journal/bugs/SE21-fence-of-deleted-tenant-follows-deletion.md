# SE21: a deleted tenant's token committed fences after the deletion

Status: fixed

- **Found by** an independent model test of tenants, on the running programs. It is what the fix of [SE13](SE13-next-tenant-reads-fenced-prefix.md) had left.
- **Symptom.** A tenant with `writes_per_s` 1 was deleted while five `delete --prefix` commands waited for their fences. The name's next tenant could confirm their prefixes.
- **Cause.** The node checked the token only before the wait for the write limit, and a fence applied to every incarnation of its name.
- **Fix.** The node checks the token again after its waits. A fence names its incarnation ([SE19](SE19-equal-hashes-share-bulk-fences.md)), which also covers one that is on its way to the sequencer.
  If the tenant was deleted meanwhile, the call fails, since an admin's command would otherwise write to the next tenant without a fence.
- **Cost.** One barrier for each fence.
- **Test.** `fence_that_overlaps_a_deletion_does_not_apply_to_the_next_tenant` in `tests/format/tenant_names.rs`, which failed without the fix. The independent test's script passes now.
