# R5C1: processes got 403 after the bucket's clock stepped forward and back

Status: fixed

- **Found by** independent testing of release 0.3.
- **Cause.** hyper caches its `Date` header until the clock passes the cached second. So the stand-in refused the signatures by its real clock, with a `Date` that confirmed the client's obsolete offset.
- **Fix.** The stand-in sets `Date` itself. Other servers may cache it too, so a refused client also tries its wall clock, and keeps only an offset with which a request was accepted.
  The time of the latest response no longer stays at its maximum either.
- **Related.** `object_store` computes the lifetime of role credentials from the wall clock. While that is over 4 minutes behind the bucket's, a new provider is asked each minute.
- **Tests.** `requests_succeed_if_the_date_does_not_follow_a_backward_step` and `credentials_are_refreshed_early_while_the_wall_clock_is_behind`.
