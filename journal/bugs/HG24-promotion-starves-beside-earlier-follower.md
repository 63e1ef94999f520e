# HG24: `promote` never ends beside a follower of 0.4 on a distant destination

Status: fixed

- **Found by** an independent model test of the fix of HG19, of which it is a regression.
- **Symptom.** With a round trip of 400 ms to the destination, the command had not ended after 150 s. At 300 ms it ends. It fences nothing and loses nothing.
- **Cause.** A base of 0.4 is replaced first, so the command must take the copy over. Its create came two round trips after the listing that found the newest record, and the follower appends one every 700 ms.
  A forced run that could read but not fence its source starved likewise at the record `Promoting`, beside a follower of any release.
- **Fix.** After two conflicts, the command reads eight records from the listed one on concurrently, so its create follows the deciding read by one round trip. A random delay varies the phase. After 40 conflicts it stops:
  it keeps a base that is merely old, and otherwise fails before the fence and says to stop the follower.
- **Rejected.** Creating the next record from the bytes of the conflict, which takes a PUT and a GET, so two round trips again. Skipping indexes: a paused run could then replace the record `Promoting` or `Opened`.
- **Cost.** Seven more GETs for each contended attempt. A compare-and-swap cannot win if its round trip exceeds the rival's interval, so from about 650 ms on the follower must be stopped for those two cases.
- **Tests.** `distant_*` and `promotion_ends_although_a_follower_appends_records_within_its_round_trip` in `promotions/interference.rs`.
