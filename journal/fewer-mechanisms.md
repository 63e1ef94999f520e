# Repeated logic that was removed, and what was kept

The product has to stay smaller than at `70adfe1`, and the fixes since then had added about 1,400 lines. This search for code whose removal changes no behavior
removed about 520. The rest cannot come from dead or copied code, because the search found almost none: it takes the removal of a mechanism.

## Removed

| Before | Now | Net lines removed, about |
|---|---|---|
| Each gRPC admin method spelled out, and a hand-written table of the methods' names | One macro forwards to `Session`. The build script derives the table from the `.proto` file | 115 |
| Each call of the Rust client spelled out, and the paging of scans and diffs in three modules | Two macros, and `prepare_next_request` on the requests | 65 |
| Nine methods of `Environment` that forwarded to `Platform`, and a wrapper around `RemoteHandle` | `Deref`, and a type alias | 70 |
| Hand-written `Debug`, `Display`, `Deref`, `From` and matches on one variant | `derive_more` | 130 |
| Five functions that found `--request-id` in a command's arguments | One lookup in clap's matches | 35 |
| Five guard types with one use each | `scopeguard`, which `parking_lot` already depends on | 45 |
| Methods that only forwarded to a field (`ActiveLog`, `Session`) | The field | 30 |
| About 20 matches on `BucketError::NotFound` or filters of a listing | `allow_absence`, `has_object`, `list_names` | 25 |

## Kept

- **The four queues that are fair between tenants.** They have different disciplines, so one queue would change the behavior of three.

  | Queue | Discipline |
  |---|---|
  | `fair_semaphore.rs` | The tenant that holds the least goes first. It turns LIFO under overload, and waiters can cancel |
  | `cache/fair_queue.rs` | Round robin, with an estimate of the delay and a timeout for each turn |
  | `feed/write_shares.rs` | It holds no queue, only virtual times for batches that mix tenants |
  | `commit/waiting_writes.rs` | Self-clocked fair queuing, which refunds the cost of an expired write |

- **Code that names an earlier release.** It decodes stored objects, tokens, cursors or import journals, deletes the cache files of release 0.1, serves clients of release 0.3,
  or refuses a server of another release.
- **`pub` items without a caller in the product.** A search by name found only the Rust client's API and items that tests, benchmarks or serde use.
- **Retry loops and rate limiters.** They run on the injected clock, which the simulator needs. The two loops for a lost segment in `roles/sequencer.rs` look alike but behave differently.
- **The probes of the bucket's clock.** They already share `probe_clock` and `create_timed_object`.
- **`BackgroundOutput`.** It is a static that flushes with a timeout, which `tracing-appender`'s guard does not offer.
- **`TextDecoder`.** `encoding_rs_io` replaces malformed input, which an import must refuse.
- **The hand-written `Display` of `Txid`, `Epoch` and `ShardId`.** With one more derive, rustfmt lists the derives vertically, and the files grow.
