# `status` did not name an idle node that had lost the bucket

Status: fixed

- **Found by** an independent model test of release 0.3.
- **Cause.** Only a slow request started the probes, and such a node makes none.
- **Fix.** Each node reads `index/probe` every 30 s, and a failure starts the probes. The node stays ready, since it serves what it has cached and forwards writes.
- **Cost.** One GET for each node every 30 s.
- **Test.** `idle_node_without_the_bucket_reports_that_until_it_returns`.
