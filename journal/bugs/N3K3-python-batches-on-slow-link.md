# N3K3: Python's `get_many` and `put_many` failed on a slow link

Status: fixed

- **Found by** an independent model test of the clients, on the running programs.
- **Symptom.** 25 MB failed at 8 Mbit/s, although each request needed at most 1 s.
- **Cause.** All batch gets, or 16 MiB of puts, were queued at once, and their timeouts ran while they waited for each other.
- **Fix.** The time until the call's last successful response does not count for a request in flight. The requests' bytes in flight start at 2 MiB, and double with each
  round that takes under 4 s.
- **Rejected.** A window alone: the size of a batch get's response is unknown.
- **Cost.** A `put_many` of 16 MiB takes up to three more commit latencies. Other calls of the client still wait behind the responses to a `get_many`, on their own timeout.
- **Test.** `test_wait_behind_the_same_call_does_not_count_toward_the_timeout`. No test covers the window.
