# W11: continuing from `stream.txid` repeated transactions

Status: fixed

- **Found by** an independent model test of the clients.
- **Symptom.** A consumer that took 100 transactions and continued from `txid` got the same 100 in every run.
- **Cause.** `txid` advanced only after a whole batch.
- **Fix.** Within a batch it is the txid of the last transaction returned. The first attempt used the next transaction's txid less one, but txids
  need not be dense, so that may name no point of the log.
- **Test.** `test_continuing_from_the_txid_of_a_stream_repeats_and_skips_nothing`.
