# G8: the clients stayed on a silent address or node

Status: fixed

**Found by** an independent model test of the clients, and by reading the history of a test.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Python never tried a name's second address | Each attempt timed out on the first | The next address starts after 250 ms (commit e121a38) | `test_second_address_is_used_if_the_first_is_silent` |
| Nor did Rust | The same | The same, for every connection of `TcpNetwork` | `connect::tests::later_address_is_used_if_earlier_ones_are_silent_or_refuse` |
| One throttled call kept Python on a silent node for 10 s | The limit on silence doubled with every retry, and a connection uses the highest of its calls | It doubles only after an attempt that ended at that limit, also for streams and admin calls | `test_retries_after_throttling_keep_the_limit_on_silence` |
| An idle Python client learned of no new node | Only a response names the topology's version | It probes its last tenant's node every 5 s, until it is closed or dropped | `test_idle_client_learns_of_a_new_node` |

Commit e669bdd had made `wait_for_topology` send gets to avoid the last case. It sends none again.

**Cost.** An idle Python client keeps one connection open, unless it has `is_direct`.
