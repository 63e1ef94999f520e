# R2S1: a delayed deletion whose ID was ahead deleted the name's next tenant

Status: fixed

- **Found by** an independent review of the fix of [D2R1](D2R1-leading-id-replaces-later-change.md), on the running programs.
- **Symptom.** A paused or partitioned node held a deletion whose ID led by 4 s. The tenant was deleted through another node and the name was reused, and then the held call deleted that tenant too.
- **Cause.** A deletion is a write, so it carried no arrival time. Only one without an ID was dated by the node's pause.
- **Fix.** The node refuses a deletion that is over 1 s old if the tenant was deleted since it arrived. That replaces the dated ID. From there on, the stored name binds it to one incarnation.
- **Cost.** The settings hold a deletion's time only as the token generation, so revoking a once deleted tenant's tokens refuses such an attempt too.
- **Test.** `deletion_at_a_paused_node_spares_the_next_tenant` in `crates/logkv-server/tests/isolation`, which has both kinds of ID.
- **Since release 0.4,** [preconditions in the log](../settings-versions.md) replace this fix.
