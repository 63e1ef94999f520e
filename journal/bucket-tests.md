# Testing the bucket's checksums and listings

## Problem

Release 0.3 tested only `If-None-Match`. [X5](bugs/X5-ignored-checksum.md) and [Y3](bugs/Y3-listing-does-not-advance.md) are two more assumptions that real servers break.

| Server | Wrong CRC-64 | Wrong `Content-MD5` | Listings |
|---|---|---|---|
| MinIO | 400 `XAmzContentChecksumMismatch` | 400 `BadDigest` | Right |
| SeaweedFS 4.18 | Stored | 400 `BadDigest` | Right |
| SeaweedFS 4.18, versioned | Stored | 400 `BadDigest` | Ordered as `KEY.versions`, so `start-after` is repeated. A listing that starts with 1,200 delete markers is empty and not truncated |
| moto | Stored | Stored | Not examined |

## Checksums

| Option | Verdict |
|---|---|
| Always send `Content-MD5` | Rejected: it is far slower than CRC-64 (not measured here), and moto would still lose writes |
| Trust a checksum that the response repeats | Rejected: repeating a header does not show that it was compared |
| Compare the ETag, or read the object back | Rejected: the damaged segment then already occupies its slot, and nothing is overwritten |
| The sequencer tests, and tells the nodes | Rejected: `backup` and `rebuild-index` have no sequencer, and a node may use another proxy |
| Each S3 client tests before its first non-empty upload | Chosen: no caller can omit it, and a process that only reads sends nothing |

The client replaces a body after its checksums are computed. If the server stores it, the client repeats that with `Content-MD5`, and then refuses. Only a checksum error code counts as a rejection;
a full bucket or a 403 fails the upload as it did before, and the next upload tests again. On a server that verifies CRC-64, the cost is one rejected PUT of 11 bytes for each upload that
starts before the first verdict. Sharing one test among them would make every hedge wait for a stalled request. A sequencer's start uploads through both of its clients, so a failover includes no test,
except on the further stripes of a striped store.

## Listings

The four objects of the test of `If-None-Match` are now named like two checkpoints with their terminators, and six concurrent listings must return them in order. That added a round trip to a cold start,
and `restart_of_everything_reads_only_the_recent_headers` exceeded its 2 s. The start therefore no longer waits for their deletion.

Refusing every page that is not strictly ascending would end the loop, but leave existing stores on a versioned SeaweedFS unreadable. So `BucketClient` replaces such a page: it follows continuation tokens to the prefix's end,
then filters and sorts. A repeated token or page is an error.

**A wrong first version** listed the prefix from its start, so as not to trust `start-after`. With the default retention it copied all 3,059 writes of a store that release 0.3 had written. With a retention of 5 s,
`backup` reported success with 2,563 of 2,654 writes, because that listing ended in the delete markers of the expired segments. The repetition now keeps `start-after`.
