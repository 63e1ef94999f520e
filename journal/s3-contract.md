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

## Failures that other systems have reported

Independent model tests showed each of these on release 0.5, behind a proxy or a packet filter.

| | Problem | Options | Result |
|---|---|---|---|
| R73 | A standby's 32 pooled connections fall silent. Each hedge took another, so a failover took 12 s | Every second repeat, hedges included, opens a connection: chosen. Replacing the pool after a hedge wins would do that for 4% of the requests on a bucket with a long tail. TCP keepalive needs seconds, and misses a failover just after the fault | 3.7 s and no failed write, in one run on a busy machine. The usual 0.9 s is not reached, since each dependent request still waits for its hedge |
| R74 | A page of a listing takes 70 s. Its first attempt ended after 60 s, and two callers each doubled that for their next try | One attempt at a time has 15 minutes, and short ones run beside it at growing intervals: chosen, and the doubling is deleted. Doubling inside the client would need 130 s for that page, and would notice the end of an outage only after twice its length | The collector succeeds, and a start takes one listing. **A start still waits for it**: a new epoch would make a loss that only the index proves permanent |
| R75 | The proxy received the container's authorization token | No proxy for any provider would break a web identity behind an egress proxy, whose token service needs TLS | Providers that allow plaintext use no proxy |
| R76 | `object_store` ignores variables that the SDKs honor, and falls back to the host's role | The SDK's own credential chain would add its HTTP stack and read profiles | One module translates or refuses them |
| R77 | One write a second for each name | A throttled create of the start's test is repeated after 1.1 s | The test still races six creates |
| R90 | Suspended versioning leaves delete markers | The version ID `null` does not tell it from a bucket without versioning, on which late uploads would then stay for 6 h | The response to a deletion decides. A sequencer deletes its test's objects at its start |

R80 was a seccomp filter that kills. A filter cannot be read, and a handler of `SIGSYS` does not run for that action. So under any filter, a child process tries each optional call first.
