# R2K3: `scan` and `export` started with 32 sequential round trips

Status: fixed

- **Found by** an independent test of the clients' fixes.
- **Symptom.** 100 small keys took 7.6 s at a round trip of 200 ms, and 0.8 s in release 0.2.
- **Cause.** The window of [G4](G4-rust-client-on-slow-link.md) estimated a page's size before its wait. The first 32 pages each reserved the whole window.
- **Fix.** Pages wait in a queue, and are estimated when their turn comes. The estimate of a row at most halves with each page.
- **Rejected.** Growing the window by the reserved bytes: small pages would open it fully on a slow link.
- **Cost.** The first 32 small pages take 4 round trips, where release 0.2 took one.
- **Test.** `small_pages_take_few_round_trips` in `src/commands/bulk/read_window.rs`.
