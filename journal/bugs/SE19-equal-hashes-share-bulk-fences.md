# SE19: two tenants whose names have one hash shared their bulk fences

Status: fixed

- **Found by** reading. A script on the running programs confirmed it.
- **Symptom.** A transaction of one tenant with an old `fence_version` was refused with the other's fenced prefix in its error. Each could also delay the other's bulk commands.
- **Cause.** A fence had only the hash, which anybody can make collide. That was thought to cost only a retry.
- **Fix.** A fence names its stored tenant after its writer, in the same string, since release 0.4 decodes no further field. It refuses and replaces only what is of that tenant. A fence without a name, which is a widened one or one from an earlier node, applies to all tenants with its hash.
- **Rejected.** A second, cryptographic hash in the field of the first: an earlier sequencer would not find such a fence, so a rolling upgrade would lose the fences of every tenant.
- **Cost.** Up to 75 bytes for each fence. An earlier sequencer still lets a fence replace those of the other tenant under its prefix. If it is then replaced by this release, those no longer refuse that tenant's delayed transactions.
  The two tenants also share the limit of 1,024 prefixes, beyond which one refusal of an old version names the empty prefix.
- **Tests.** `fence_neither_refuses_nor_replaces_anything_of_a_tenant_with_an_equal_hash` in `tests/format/tenant_names.rs`, which failed without the fix, and a property test in `state/bulk_fences.rs`.
