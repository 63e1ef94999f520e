# N2O6: `rebuild-index` ran at a node's share of the request rate

Status: fixed

- **Found by** an independent model test of the operator's tools.
- **Symptom.** It made about 200 requests a second on a stopped cluster, and 4,000/N beside N nodes, instead of 1,500.
- **Cause.** Its log client shared the command's request limit, and set it as a node does.
- **Fix.** The log client has a limit of its own.
- **Test.** `link_keeps_the_request_rate_of_the_command`.
