# HG24: `promote` never ends beside a follower of 0.4 on a distant destination

Status: open

- **Found by** an independent model test of the fix of HG19, of which it is a regression.
- **Symptom.** With a round trip of 400 ms to the destination, the command had not ended after 150 s. At 300 ms it ends. It fences nothing and loses nothing.
- **Cause.** From reading: a base of 0.4 is replaced first, so the command must take the copy over. That takes a listing, a read and a create, and the follower appends a record every 700 ms. Upgrading or stopping the follower first should avoid it.
- **Not tried.** Creating the next record directly from the bytes of the conflict. The fix of HG19 stays, since a promoted store with unreadable history is worse.
- **Test.** None, since it needs a binary of release 0.4.
