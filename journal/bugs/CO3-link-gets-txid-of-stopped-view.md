# CO3: in the console, a link could open at the txid of the stopped view that it left

Status: fixed

- **Found by** CI on a busy machine, where `test_live_change_in_a_stopped_view_opens_its_version` failed once.
- **Symptom.** A live change's link opened the old snapshot, labelled as such, with "The key has no version".
- **Cause.** A timer writes a stopped view's txid into the URL. A click changes the URL at once, but `hashchange` follows later. A tick between the two marked the new history entry, which then passed for a return to that view.
- **Fix.** The page writes the txid only while the URL has the route that it shows, and no snapshot is loading.
- **Cost.** None.
- **Test.** `test_update_before_hashchange_does_not_give_a_link_the_txid_of_a_stopped_view` in `tests/python/test_console_data.py`, which failed without the fix.
