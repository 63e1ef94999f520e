# Y2: an outage of the name servers stopped the store

Status: fixed

- **Found by** independent testing of release 0.3.
- **Cause.** Any failed lookup discarded the known addresses, and S3 closes a connection after 100 requests.
- **Fix.** Only an answer that the name has no address discards them. The Python client had the same mistake, and has the same fix.
- **Limit.** Rust's standard library omits the code of `getaddrinfo`, so the resolver compares the messages of glibc and musl. With another C library, a removed name keeps its addresses.
- **Tests.** `lookup_that_outlasts_its_callers_answers_later_ones_until_the_next_ends` and `test_addresses_outlast_name_server_failures_but_not_the_removal_of_the_name`.
