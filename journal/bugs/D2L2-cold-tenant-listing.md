# D2L2: the tenant listing timed out on a cold node

Status: fixed

- **Found by** a model's search for the mistake of [H12](H12-cold-scan-of-past-times-out.md), on the running programs.
- **Symptom.** With 600,000 keys and a cache of 1 MiB, `GET /v1/tenants` failed after 10 s, five times in a row.
- **Cause.** It counted 8,192 keys, and then took 64 samples of each run, with one bucket request after another.
- **Fix.** Counting ends after 3 s. The runs are sampled concurrently for another 3 s, in an order whose first samples span the tenant.
- **Cost.** A cold node's estimates rest on fewer samples, and it may estimate a tenant that a warm one counts.
- **Test.** `cold_tenant_is_estimated_within_the_request_timeout`.
