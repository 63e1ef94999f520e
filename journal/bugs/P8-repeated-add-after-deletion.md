# P8: a repeated add stayed `outcome_unknown` after its tenant's deletion

Status: fixed

- **Found by** an independent model test of the sequencer.
- **Symptom.** Every repeat of a committed add got `outcome_unknown`, which advises another.
- **Cause.** A repeat's results are read at its txid, and every failure of that read had this code.
- **Fix.** Below the tenant's floor the answer is `request_id_expired` with the write's txid. The results are not returned, since a deletion or a retention has destroyed them.
- **A trap.** Clients replace an ID of their own after `request_id_expired`. So an attempt that the node itself has sent twice still gets `outcome_unknown`; otherwise its add would be applied again.
- **Test.** `repeated_add_of_a_deleted_tenant_gets_a_final_answer_with_its_txid`.
