# NK5: a paused import committed a transaction twice

Status: fixed

**Found by.** An independent model test of the clients, on the unchanged programs.

**How it showed.** After a pause of over 60 s, an import wrote a row again, over a later acknowledged write.

**Cause.** After `request_id_expired` it took a new ID, without looking for the old one in the history.

**Fix.** It replays the history of the batch's first key from before the request. If that history has expired and a
response was lost, it exits with 8. Batches with conditions were left out, wrongly ([N4K4](N4K4-paused-restore-commits-twice.md)).

**Test.** `import_that_is_paused_until_its_request_id_expires_commits_once` in the command line's tests. It sleeps for
62 s, because a shorter lifetime of IDs also expires the history.
