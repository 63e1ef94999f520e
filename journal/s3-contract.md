# What logkv assumes about S3

## Problem

Every test ran on the stand-in or on MinIO, which answer correctly. Reading the client against the S3 API
reference and the source of `object_store` 0.14.3 found responses that they never send, and that logkv took
for facts. Each row now has a test on a scripted server (`crates/logkv-storage/tests/storage/s3.rs`).

| Response | It passed for | Now |
|---|---|---|
| 200 to a PUT whose body was damaged in transit. The payload was unsigned and had no checksum | A durable segment. The format's checksums detect the damage later, but the only copy is lost | Every PUT has `x-amz-checksum-crc64nvme` |
| 404 from a proxy without a backend | "No successor has claimed the next epoch", which renews a read lease | Only `NoSuchKey` is "not found" |
| 200 with an error document, to a listing. `object_store` ignores the root element and defaults every field | An empty listing: the end of the log, or no checkpoint | The body must end with `</ListBucketResult>` |
| An unsorted listing, as from a directory bucket | The newest checkpoint | Refused, by the bucket's name and by each listing's order |
| `ExpiredToken` or `SignatureDoesNotMatch`, whose bodies repeat the session token | Text for the logs and for a tenant's `unavailable` | Only the code and the message are kept |

Errors were classified by searching their text. `RetryError` has the status and the body, so only two
failures without a status still need that.

## The checksum

| Option | Cost | |
|---|---|---|
| None | | Loses an acknowledged write when a body is damaged |
| SHA-256 in the signature | A core per 2 GB/s (an earlier figure) | Rejected; `AWS_CHECKSUM_ALGORITHM=sha256` selects it |
| CRC-64/NVME | 28-31 GB/s from the processor's cache, 11 GB/s from memory (`crc-fast` 1.10, one AMD EPYC core, three runs each) | Chosen |

At 1 GB/s of uploads that is an estimated 0.1 core in the sender, and less in the stand-in.

## Copies of a bucket

The manual said never to run a restored copy where the original is reachable. The copy has the original's
secret, and its newest claim holds the original's address, so its nodes joined the original's sequencer. In
the test, a write to the copy changed the original's key. By reading, the copy's indexers would also upload
layers to their own bucket and commit them in the original's log, and the original would then delete segments
whose snapshots it does not have. A restore drill is the moment when this happens, so a warning is not enough.

| Option | Why not, or why |
|---|---|
| The endpoint in the handshake key | Processes of one store may reach one bucket through different endpoints |
| Each process uploads a random object, and its peer reads it | Exact, but adds a PUT and a GET to every start, and 500 GETs to a takeover |
| The bucket URL in the key | Tells S3 buckets apart, replicas included, but every stand-in is `s3://logkv` |
| The modification time of `store` in the key | Changes with every upload, but S3 replication keeps it |
| Both of the last two | Chosen. It costs one HEAD beside the GET of `store`, and no stored format changes |

`cp -p` keeps a file's modification time, so the stand-in reports the later of that and its creation time.
What remains: a replica that keeps both the URL and the time, such as a disk snapshot of a MinIO server, is
not told apart. The rejected options were not built.

The manual also required empty cache directories for a copy. That was never needed, because the name of
every cached object has 64 random bits.

`logkv verify --data-dir COPY` had the same fault. It took a cluster for running if the port in its
`cluster.json` was open, and so verified the original. It now tests the directory's lock, as the client
commands do.
