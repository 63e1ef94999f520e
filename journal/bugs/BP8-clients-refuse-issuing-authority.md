# BP8: Python and TypeScript refused a CA file without its root

Status: fixed

- **Found by** an independent model test of the clients, on the running programs.
- **Symptom.** With only the issuing authority in the CA file, the cluster and the command line worked, and both clients failed with "unable to get issuer certificate".
- **Cause.** rustls takes any certificate as a trust anchor. By default, OpenSSL takes only a self-signed one.
- **Fix.** With a CA file, both clients allow a partial chain.
- **Cost.** None.
- **Test.** `test_issuing_authority_is_trusted_without_its_root`, for each client.
