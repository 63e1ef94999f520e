# SE13: a name's next tenant could confirm the deleted tenant's prefixes

Status: fixed

- **Found by** an independent model test of tenants, on the running programs.
- **Symptom.** After `delete --prefix` and the tenant's deletion, the next tenant sent 1,000 guessed keys with `fence_version` 1, and the error named the earlier prefix.
- **Cause.** Fences belong to the hash of a name, and a deletion did not affect them.
- **Fix.** The sequencer treats a deletion as a fence of all keys, at the deletion's settings version. A lower `fence_version` is refused whatever its keys, and the error's version is above every fence of the deleted tenant.
  Nothing is stored, so it covers earlier deletions too.
- **Rejected.** Omitting the prefix from the message: the refusal itself confirms a guess. A fence record at each deletion: it misses the deletions of release 0.4.
- **Cost.** One more refusal for a bulk command that spans its tenant's deletion.
- **Not changed.** Two names with the same 64-bit hash still share their fences ([leads](../leads.md)).
- **Test.** `next_tenant_cannot_observe_the_fences_of_a_deleted_one` in the sequencer's log tests, which failed without the fix.
