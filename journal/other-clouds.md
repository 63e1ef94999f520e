# Google Cloud Storage and Azure Blob Storage

## Problem

Release 0.5 refused every URL but `s3://`. `object_store` has clients for both clouds, but fencing depends on details that it hides: which 404 proves an absence, whether a listing's body is complete, and whether the server verifies a checksum.

## Decision

One `CloudBucket` serves all three, over `dyn ObjectStore`. The HTTP client, the refresh of credentials, the test of checksums and the classification of errors are shared. Each cloud adds only its variables and its signature.

| Question | Choice | Rejected |
|---|---|---|
| The checksum | `Content-MD5`, which both document and Azurite verifies | CRC-32C and Azure's CRC-64 are many times faster, but a mistake in their encoding would refuse every upload, and no real server was there to show it. MD5 costs an estimated core for 600 MB/s |
| Error codes | One table for all clouds, since no code has two meanings. An unknown 409 is a conflict, which the client resolves by reading the object | |
| Azure's inclusive `startFrom` | Ask for one more name | A second request for each listing of one name, which the search for the log's end makes |
| Deleting an absent object | An error of one key counts as success, and a 404 of the whole batch does not | |
| Versions | Ignored. They slow no listing, and only the detection of a restore in place would use them | A request for each cloud that no emulator has |
| A wrong clock | Not corrected. `object_store` signs an Azure request with the wall clock only | A second implementation of Shared Key |
| The fast log | Refused | Zonal buckets with other credentials than the store's |
| Testing Google | A profile of the stand-in, written from the same documentation as the client. It cannot show a misreading of that | The unofficial emulator let two conditional creates succeed |

## One write a second for each name

Hedged uploads, seals and probes repeat names, so I expected slower commits or failovers. Twenty callers wrote for 30 s through a development build, and then the active sequencer was killed six times. One run each, side by side:

| Profile | Write p50; p99 | The slowest write after each kill | Throttled writes under `log/` |
|---|---|---|---|
| `reference` | 200; 244 ms | 0.81 to 0.97 s | 0 |
| `google` | 200; 260 ms | 0.85 to 0.94 s | 0 of 606, before the kills |

The latencies are uniform, so no upload was hedged. A hedge within a second of its first attempt would be throttled there, so a long tail of PUTs costs more than on S3. That was not measured.
A sequencer's start took 2.5 s, since its test of the bucket repeats each throttled create.

## Surprises

- The builder for Google allows `http://` by default, unlike the other two. That would also have sent its requests for tokens past a configured proxy.
- Azurite ignored `startFrom` in 3.35, and has it in 3.38. So the tests need no proxy.
