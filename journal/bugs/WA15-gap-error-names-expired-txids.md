# WA15: a starting node refused a skipped txid with two txids that had expired

Status: fixed

- **Found by** an independent model test that restarted nodes under reads, on the running programs.
- **Symptom.** The error's `previous_txid` and `retention_floor_txid`, which must be readable, were both far below the floor.
- **Cause.** A node without shards confirms a txid before it routes the request, and returned that error without comparing it with the floor.
- **Wrong guess.** The first explanation was that the view, which has the gaps, precedes the head, which has the floor. That is possible too, but after its fix the script failed as before.
- **Fix.** Only the resolution of the point refuses a skipped txid, and `confirm_txid` checks the gaps only once the head has reached the txid, which the [implied gaps](../txid-ranges.md#lanes) need too.
- **Cost.** A starting node refuses such a txid one round trip later.
- **Test.** `starting_node_names_no_expired_txid_in_the_error_of_a_gap`, and for the order of view and head `starting_node_knows_the_floor_before_it_refuses_a_skipped_txid`.
