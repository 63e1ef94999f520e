# FD1: stalled consumers of the feed delay other feeds, and exceed their memory account

Status: open

- **Found by** an independent model test ([its record](../independent-tests-of-release-0.6.md)).
- **Trigger.** 60 to 250 consumers of the feed of all tenants stop reading, on one node. Each needs a token for all tenants.
- **Symptom.** A new feed on that node waited from 7 to over 20 s. Puts, gets and watches took at most 0.3 s. With segments of 3 MB, the node reached 1.4 GiB, of which its pools counted 0.5 GiB.
  With `--memory-limit 1GiB` and 60 consumers it reached 492 MiB.
- **Cause.** All feeds share one memory account, and a stalled one is reset only after 10 s. The uncounted memory was not traced; updating the read-ahead's estimate did not lower it.
- **A second look**, with 100 and 240 stalled HTTP/1 consumers on a development build and a saturated machine. The first new feed took 6 and 20 s for 20 MB, while the others were still filling their buffers, and later ones 0.3 to 3 s. No feed was reset.
  The node grew by 683 and 1,060 MiB, of which the pools counted 320 and 470. The segment caches, of up to 320 MiB, may explain the first remainder, but not the second.
  Each stalled feed held about 1 MiB of batches, which only a reset frees. So giving up the read-ahead of a stalled feed, as a forwarded catch-up does, would free only the other pool.
- **Workaround.** Give the consumers different nodes.
- **Test.** None.
