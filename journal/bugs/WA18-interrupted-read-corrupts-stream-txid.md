# WA18: after an interrupted read, a blocking Python stream's `txid` was no resume point

Status: fixed

- **Found by** an independent model test of the clients, on the running programs.
- **Symptom.** With `gevent.Timeout` around `next(watch)`, 9,538 of 166,001 checkpoints were up to a page behind, so a resumed watch repeated transactions. A closed stream also went on returning its buffered items.
- **Cause.** The interrupted call left the background thread adding a page. It published the items one by one, and derived their txids from those that the caller had not taken meanwhile.
- **Fix.** A page is decoded first, and one assignment publishes its items, its txids and whether it is the last. Closing is a flag that each read checks, and leaves `txid` where it was.
- **Rejected.** A lock: a signal handler can run between any two bytecodes of its holder. Decoding on the caller's thread: an interruption there would lose the page.
- **Cost.** None measured.
- **Tests.** `test_txid_follows_the_items_after_an_interrupted_read` and `test_closed_stream_returns_no_item_and_keeps_its_txid`.
