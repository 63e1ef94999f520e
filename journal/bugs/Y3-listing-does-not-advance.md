# Y3: on a versioned SeaweedFS, no failover, `backup` or `verify` ended

Status: fixed

- **Found by** independent testing of release 0.3.
- **Cause.** Its listing repeats the `start-after` key. The order check accepted equal names, so `find_first` requested one page forever.
- **Fix.** A sequencer refuses such a server, and every listing ascends strictly or fails. See [bucket-tests.md](../bucket-tests.md).
- **Tests.** `each_listing_defect_is_found_and_no_object_remains`, `listings_are_complete_and_sorted_whatever_the_defect_of_the_server`,
  `repeated_listing_does_not_start_among_earlier_delete_markers` and `listing_whose_pages_repeat_is_refused`.
