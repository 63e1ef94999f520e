# The fast log

This file has the protocol as it is built and as the models in `crates/logkv-sequencer/src/model/fast_log/` check it, what they changed in its first design, and its measurements.
The holder is in `crates/logkv-sequencer/src/fast_log/`, and the takeover in `crates/logkv-log/src/fast_log/recovery.rs`. [fast-log-readers.md](fast-log-readers.md) has the readers.

## Problem

A write waits for one PUT in the standard bucket: 181 ms at the median. A directory bucket in one zone takes about 6 ms, but is lost with its zone. So a segment commits on two of three such
buckets, and *packs* in the standard bucket replace the segments a moment later. No round of Paxos is needed: a slot has only one possible segment, and one create-if-absent in the standard bucket decides where an epoch ends.

The first design had a model of one epoch, in which a bucket's loss aborted the PUTs in flight. It had no leases, no check for lost segments, no second epoch and no promotion. Adding those found five flaws.

## What the models changed

**1. A PUT that outlives its bucket's loss lost an acknowledged write.** The first design checked a bucket's identity concurrently with the PUT.

1. The holder sends a segment. Its HEADs find every identity and no fence, and bucket C stores it.
2. A successor seals that slot in A and B, and ends the epoch there.
3. A is emptied. The delayed PUT now succeeds in A, and the holder has two votes.

The identity must be read *after* the PUT's response. For every commit, that would add a round trip of 5 ms to 11. But three successful PUTs need no identity: a successor's two seals cannot both be lost.
So a segment commits on **three votes, or two confirmed ones**. The estimate from the profile below is 1 ms more at the median with three buckets, and 5 ms more with one lost or slow. Readers use the same rule.

**2. A bucket must vote in slot order.** The first design checked, in each bucket, the earlier segments that this bucket had acknowledged. Segment 0 is in A and B, and A loses it. Segment 1, which is sent
afterwards, commits on B and C, since C never had segment 0. A successor seals slot 0 in A and C, and loses both. The same happens after lost seals, which I had not expected: the unchanged model failed there until
it had this rule. A slow PUT now delays its bucket's later votes, so zonal PUTs need hedging.

**3. A pack does not end the checks of its segments.** A successor may have listed the packs just before, and then seals that slot. The checks end when the segment is *released*, as defined below, or has three votes.

**4. The mode cannot be in the claim.** A claim precedes the recovery, so a stale standby may claim a fast epoch after the fast log was disabled and its buckets were removed. If it then dies, no successor can ever end
that epoch. Now **slot 0 of every epoch is in the standard bucket** and names the mode. Claims do not change, an empty epoch is sealed as today without a zonal request, and the links between epochs are in the
standard bucket. The price is that an epoch's first writes wait for one standard PUT.

**5. A holder must not end its epoch before slot 0 has committed.** That follows from 4: a successor that seals slot 0 writes no end record, so the holder's would win.

**6. A takeover without seals needs a marker.** This was found later, when the model got that takeover. The successor finds a slot absent in two buckets after the holder's lease, and ends the epoch there. Two late PUTs then land,
and a reader accepts a write that the end record omits. The holder never acknowledges it, but a backup or a node has seen it. The successor now first creates an empty object in the standard bucket, which a reader looks up after its scan.

## Objects

| Bucket | Name | Contents |
|---|---|---|
| Standard | `log/E/0` | An ordinary segment. In a fast epoch it has a control record with the three buckets' URLs and identity IDs, and a random `DIRECTORY_ID` |
| Standard | `packs/E/LAST-FIRST` | Consecutive committed segments, headers first. Packs may overlap, and land in any order |
| Standard | `ends/E` | The *end record*: the first slot that is not in the log, and the name of its segments' object, if it has any |
| Standard | `ends/E-NONCE` | In a pack's layout, every segment between the contiguous packs that the record's writer knows and that slot |
| Zonal | `identity` | A random ID, the store's ID, and the standard bucket's endpoint and URL |
| Zonal | `E-DIRECTORY_ID/SLOT` | From slot 1 on, a segment or a seal |
| Zonal | `E-DIRECTORY_ID/fence` | A successor's marker |

An end record stays forever, so its segments are a separate object, which expires like a pack. That object is created before the record, and counts only once the record names it. One that the
record does not name may be deleted as soon as the record exists. The steps below treat the two as one object, and the model `quorum` as two. The second PUT adds about 150 ms to a takeover or a fallback.

Every create is a create-if-absent. Claims, lease probes, checkpoints and the index stay in the standard bucket. To *confirm* a bucket is to GET `identity` and to find the ID that slot 0 names.
With a HEAD, an emptied bucket that got a new identity would pass. Only the deletion of ended epochs lists a zonal bucket.

## The holder

1. After its recovery, it chooses the mode: fast only if the recovered settings enable it, and two buckets accept a create within 125 ms. A third that does not answer keeps its last known identity. The holder uploads
   slot 0 under a standard segment's checks, and may send later segments meanwhile.
2. It sends each later segment to all three buckets. A bucket **votes** for a segment when all of these hold:
   - It has stored the segment, or already held the same bytes.
   - A request that started no earlier than the segment's upload found no fence.
   - It has stored every earlier segment that is not released. Requests that started no earlier than that upload have found those that lack a vote of any bucket. One `LogEnd` for each bucket chooses the few that imply the others.
3. A vote is **confirmed** by a confirmation that started after the response to its PUT. That starts at once unless the segment has its quorum, since a third vote is late for about one segment in five.
4. A segment **commits** with three votes or two confirmed votes, under a valid lease, after slot 0 and every other earlier slot, and after the read horizon. A seal or a fence in any bucket shows a successor, so the holder stops.
5. It packs only committed segments, every 250 ms or 8 MiB. A pack passes the checks of a standard segment, in which its last position stands for it. Nothing commits while a segment has been unpacked for 2 s, and new writes
   wait while 8 MiB have no quorum.
6. A segment is **released** when the packs are contiguous through it, and a probe that started afterwards found no claim. Only then may it be deleted from the zonal buckets. The names come from a listing, which also finds late PUTs.

A bucket whose request fails, or whose upload is 250 ms old at its release, gets no more segments until it answers a confirmation. It then gets every unreleased one again. So a silent bucket holds no growing number of connections.

**Only a probe of the standard bucket renews the lease.** A successor counts its wait from its claim, and creates its fences later. Horizons end within the lease, as on the standard log.

**The standard bucket alone stays a valid store.** A checkpoint or a manifest names only packed positions. Whatever a control record permits to delete, such as expired segments or a replaced manifest's layers, waits
for that record's pack. The design sent the packed end to the nodes for that. But a node already calls `ConfirmLog` before each deletion, so that call waits for the pack instead.

The commit path is the same in both modes. Only the task of an upload differs: it waits for the quorum instead of the standard bucket.

## Ending one's own epoch

This serves the fallback, the return from it, a change of the setting, a bucket's new identity, and a planned handoff.

1. Wait until slot 0 has committed. Send no further segment.
2. Create the end record with **every segment that was sent**, committed or not, since a reader may have accepted it.
3. If the record that wins has this end, acknowledge every segment, after the read horizon. Otherwise their outcome is unknown, and the nodes send their writes to the successor.
4. To continue, claim the next epoch, beside step 2. Skip the wait for the lease only if that is epoch E + 1, and only after the read horizon of E. To hand off, resign as on the standard log.

An end record is no resignation: its writer may still answer barriers.

| The holder starts another epoch | When |
|---|---|
| A standard one | A segment has had one vote and no quorum for 250 ms, or no vote for 700 ms. Or two buckets fail two probes, a second apart, while nothing commits |
| A fast one, after a fallback | Two buckets have passed every probe for 4 s. That doubles, up to 60 s, with each fallback within two minutes of the last return |
| One that selects its mode | The setting has changed, or a bucket has another identity than slot 0 names |

The first build fell back after 250 ms without a quorum, whatever the votes. On a saturated machine, the holder's own stalls then moved it to the standard log, which made a delay of 300 ms one of 5 s.

A switch is a planned handoff whose successor is the same process. The two terms overlap, so the old one answers barriers until the new one has a lease, and the state passes in memory. Two alternatives were rejected without a run:

- A handoff to a standby needs no new code. But the standby may be in a failed zone, and the holder waits 1.5 s for its claim. Without a standby, the process would load its state again and wait for its own lease.
- A new epoch within one term would keep the nodes' connections. But claims name the connections, the txid ranges and the leases, so each of those would need a second path.

A holder whose term ends in any other way also creates its end record, unless the bucket has lost a pack or no longer has its claim. So a successor needs no zonal bucket while the deposed holder is alive.

## A takeover

1. Claim the next epoch. Search the earlier ones from the newest down, and seal slot 0 of each empty one. If the first with a segment is standard, seal it in the standard bucket.
2. If it is fast, read `ends/E`. If that exists, go to step 6. Otherwise list `packs/E/`, after the claim. Start at the first slot after the *contiguous* packs.
3. In each reachable zonal bucket that has its identity, create the fence. Then create seals in the next 32 undecided slots, and read the first bytes of each conflict. Confirm the bucket after each seal.
4. Decide the slots in order. **Adopt a segment that any bucket has. End at a slot with two confirmed seals.** Otherwise wait, and start again at step 2. An absent object is no seal, and another successor's seal counts.
5. Read each adopted segment from one bucket, and create the end record with them. Full packs take those that a later header's `committed_end` covers, in parallel. If an end record exists, use that one.
   An end below a pack, or below a segment that this process has seen committed, is a loss of the log, and is not recorded.
6. Upload slot 0 with that end as `previous`, only after the end record is durable. Wait for the predecessor's lease, as on the standard log.

A segment beside a seal and an unreachable bucket may have been acknowledged, which is why one copy suffices. Concurrent successors may choose different ends, and each has every acknowledged write.

**An identity that names another location of the standard bucket** shows a copy that another tool has made, or the same store under another spelling of its endpoint. The design ended the epoch at its packs, which in the second case
loses acknowledged writes. The successor now writes nothing there. It creates the marker `ends/E-0000000000000000`, waits until the holder's lease has ended, and takes an absent slot for a seal. That relies on the clocks, which the model takes as right.

Once an end record exists, its epoch's zonal objects may be deleted, **except the fence and the seals in the ending slot**. Claims and end records stay.

## Readers, copies and promotion

- A node without a sequencer, and a backup, read the contiguous packs and the end record. Without an end record they continue in the zonal buckets, in slot order. They accept a segment that all three buckets have, or two that are
  confirmed after the GET, or that a later `committed_end` covers. They write nothing there. If they cannot decide, a node answers `unavailable` and a backup fails.
- A follower copies only standard objects. Every copy stores each segment as an object of its own, so a fast epoch is a standard one there ([fast-log-readers.md](fast-log-readers.md)).
- `promote` is a successor in the source, through step 5, and then copies the segments up to the end record. With `--force`, it ends the copy at its first missing segment.
- **The next epoch's `previous` decides where a copied epoch ends.** A late follower may add later segments to a promoted copy.
- A process on a copy never accesses its source's zonal buckets, where it would delete segments that the source has not packed. It disables the fast log.

## Switching

- **Enable:** test each bucket with concurrent creates, create the three identities, commit the setting, and end the epoch.
- **Disable:** commit the setting and end the epoch. The buckets may be removed once slot 0 of a standard epoch follows that setting. The setting's own commit is too early.
- An emptied bucket rejoins with a new identity, in a new epoch.

## The models

| Model | Covers | States | Rules whose removal fails |
|---|---|---|---|
| `quorum` | One epoch, request by request: late and repeated PUTs, packs in any order, deletions, readers, the holder's own end record, its separate object, a successor without seals, and one fault | Below | 34 |
| `epochs` | Three epochs in either mode, the fallback and the return, disabling, the buckets' removal, and what checkpoints and deletions may rely on | 31,382 | 11 |
| `reads` | Leases and horizons across a takeover, a fallback, and both at once | 90,053 | 8 |
| `promotion` | A follower, and two runs of `promote`: planned; forced | 2,186; 15,788 | 7 |

The 15 mutations of the first model are among the 34. The other three models use the contract that `quorum` checks instead of zonal buckets: a successor chooses any end from the committed to the sent one, and nothing commits beyond it.

| Invariant | Property |
|---|---|
| An epoch has one end record, which covers everything acknowledged, read or packed | `AGREEMENT`, `COMPLETE` and `STORED` of `quorum`; `NO_LOSS` and `AGREEMENT` of `epochs` |
| A committed segment is in two zones or in the standard bucket, until a zone is lost | `DURABLE` of `quorum` |
| Any two intact zonal buckets suffice for a recovery | `DURABLE` and `DECIDABLE` of `quorum` |
| The standard bucket alone is a valid older store | `STANDARD_ALONE` of `epochs`; `PREFIX` of `promotion` |

The states of `quorum`, none with a violation. CI runs the first column and the marked cells, and ignored tests run the others. A count in parentheses is that of the model before the end record's object and the rule of three votes; that case has not finished since.

| Fault | Segments × successors: 2 × 1 | 1 × 2 | 3 × 1 | 2 × 2 | 1 × 3 | 4 × 1 |
|---|---|---|---|---|---|---|
| None | 26,191 | 35,509\* | 738,003 | 1,267,052 | 1,419,949 | (17,612,488) |
| One bucket is emptied | 332,323 | 371,208\* | 12,629,373 | (14,846,992) | (11,951,740) | Not run |
| Every seal is lost | 1,792,011 | 4,114,339 | (27,419,986) | Not run | Not run | Not run |
| One bucket loses segments | 256,012 | 148,661 | (10,895,046) | (10,812,303) | (5,245,305) | Not run |
| None; the first or the second successor writes no seals | 17,898 | 61,737\*; 61,832\* | 286,961 | 3,309,457; 3,317,750 | Not run | Not run |
| The same, and one bucket is emptied | 114,499 | 594,969; 599,232 | 2,681,273 | Not run | Not run | Not run |

`quorum` runs the sequencer's `VoteCount` and `EndSearch`, as the fencing model runs `CommitWindow`.
`quorum` assumes the invariant of `LogEnd` instead of running it, and `reads` has right clocks, since the models of leases and horizons cover faulty ones.

## Limits

1. **Two zonal buckets and the holder lost together stop the store**, since no successor can know the end. A forced recovery loses the unpacked writes: normally 0.5 s, and at most 2 s.
2. **After the standard bucket is replaced by an older copy**, writes are acknowledged until the next pack's check fails, for at most 2 s. No model covers that.
3. A zonal bucket that silently loses objects but keeps its identity is outside the one-zone promise. A takeover may then drop the segments that had only two copies, until a later segment has committed. If the bucket loses
   its fence together with its seals, only the lease stops a deposed holder, so a commit also requires that lease. The models cover lost segments before a claim, and lost seals, each for the writes that start afterwards.
4. A copy that was made outside logkv, and has its source's endpoint and URL, cannot be told from the source.
5. Each run has one fault. An emptied bucket must have been replaced in a new epoch before the next. That takes about 2 s once it answers again.
6. A takeover must store the unpacked segments. In a full standard bucket whose reserve is smaller than those, it waits until the bucket has space.

## Measurements

Writes alone meet the targets of 15 and 30 ms. With one bucket lost, the median at 120,000 a second misses 20 ms by under 1 ms. **Beside the peak mix, the median and the gets' p99 miss theirs.**

Each figure is one run of 14 s of `workloads/fast_log/writes.toml` with 100,000 keys, in a release build without LTO, on an otherwise idle machine with 32 cores. The columns are those of [the first build](#the-first-build).

| Writes/s | Buckets | p50 and p99, ms | Uploads, MB/s | Zonal PUTs and reads/s | Both sequencers, cores | $/month, zonal + standard |
|---|---|---|---|---|---|---|
| 100 | 3 | 11.1, 20 | 1 | 309, 737 | 0.5 | 996 + 531 |
| 33,400 | 3 | 13.4, 21 | 162 | 992, 2,718 | 1.6 | 4,201 + 651 |
| 120,000 | 3 | 14.0, 24; 14.1, 24; 14.3, 24 | 579 | 1,430, 3,915 | 2.9 | 8,230 + 1,310 |
| 100 | 2 | 16.8, 37 | 1 | 208, 989 | 0.5 | 709 + 519 |
| 33,400 | 2 | 19.5, 31 | 122 | 661, 3,397 | 1.5 | 2,925 + 694 |
| 120,000 | 2 | 20.6, 36; 20.9, 37 | 435 | 955, 4,520 | 2.7 | 5,650 + 1,325 |

The shorter intervals cost $1,000 a month more at 33,400 writes a second, and $2,300 more at 120,000.

| The peak mix with 600,000 keys: steal time, cores | Write p50 and p99, ms | Get p99 | Watches' p99 after the acknowledgement |
|---|---|---|---|
| 0.1, in the build before the larger descriptor table | 16.6, 29 | 5.2 | 5 |
| 0.5 | 19.7, 37 | 7.9 | 7 |
| 1.9 | 21.2, 41 | 11.1 | 9 |
| 0.3, as the first use of the machine's memory | 25.3, 90 | 28.7 | 12 |

No request failed in any of these runs. One earlier run at 120,000 writes a second, before the larger table, had a p99 of 69 ms.

### Where a write's time goes

Temporary probes timed each stage on an otherwise idle machine with 32 cores, in single runs of 12 or 14 s with 100,000 keys, or 600,000 for the peak mix. These are medians in ms, so a stage is a difference of two medians.
The limit has the profile's latencies, the generator's tick and the cuts as they are now, and no CPU time.

| Stage | 120,000 writes/s: first build | Now | Limit | Now, with one bucket lost | Now, in the peak mix |
|---|---|---|---|---|---|
| The generator's tick, the client and the node's request path | 1.3 | 1.3 | 0.5 | 1.3 | 1.4 |
| From the node to the cut, and the reply | 4.6 | 1.8 | 1.0 | 2.1 | 2.5 |
| One PUT, as the profile draws it | 10.0 | 8.5 (estimated) | 8.5 | 8.5 | 8.5 |
| Its HTTP client, socket and stand-in | 1.7 | 1.1 | 0 | 1.1 | 1.4 |
| The rest of the quorum: the copy, the slowest PUT, checks and confirmations | 1.8 | 1.0 | 0.5 | 7.6 | 1.3 |
| The read horizon, and the commit | 0.1 | 0.1 | 0 | 0.1 | 1.5 |
| The write | 19.5 | 13.8 | 10.5 | 20.7 | 16.6 |

With one bucket lost, the limit is 15.6 ms. What remains is about 1 ms for each HTTP request, of which a lost bucket puts two in sequence, and the wakeups between threads.

| Change, each on top of the one before | Write p50 at 120,000 writes/s | Otherwise |
|---|---|---|
| The first build | 19.5 ms | The peak mix had 23.9 and 38 ms |
| The stand-in waits on a `timerfd` instead of a blocking thread, and renames on tmpfs without one | 19.5 | Its three processes take 1.5 cores instead of 2.3 |
| No checks of a segment with three votes | 18.7 | The sequencers take 1.7 cores instead of 2.2, and the stand-ins 1.1 |
| A cut at 384 KiB, or every 2.9 ms | 15.1 | The peak mix had 18.0 and 32 ms |
| The node sends a write at once. Its interval of 0.1 ms was rounded up to 1 ms | 14.8 | |
| A cut at 256 KiB, or every 1.9 ms | 13.6 | **With one bucket lost it collapsed: 28 ms and 5 s** |
| A cut after 2 ms from 256 KiB on, and otherwise after 3 ms; shared checks | 13.8 | With one bucket lost, 20.7 ms |
| The precise timer for the cut and the horizon | | The peak mix had 16.6 and 29 ms, against 17.4 and 31 without it |

The collapse was a feedback loop. With two buckets, each upload checked every segment that overlapped it, so the HEADs grew with the square of the latency over the interval. A check now waits for the oldest upload in flight,
and serves all of them, which makes at most four for each segment at any latency. The interval has a lower bound for the same reason.

A segment with three votes needs no check, since a loss in one bucket leaves two copies, and a successor then finds no two seals. The checks used to detect a simultaneous silent loss in two buckets too, which no promise or model covered.

With the precise timer, all six runs with a lost bucket had a p99 of 44 to 95 ms, against 35 before it. The requests to a silent bucket open hundreds of connections, and Linux blocks every thread that opens a descriptor while it doubles
their table. A test program waited 27 to 40 ms at each doubling. The timer takes a descriptor, so commits waited too. Each server now grows the table at its start.

| What lost | Result |
|---|---|
| Zonal requests on the caller's thread, instead of the transfer threads | 0.2 to 0.6 ms and 0.2 to 0.4 cores less without reads, and no gain in the peak mix. Connections would belong to whichever pool opened them |
| One thread for each zonal stand-in | 0.3 ms less with a lost bucket, but no reserve for a bulk load |
| Reserved cores in the peak mix | 74 and 782 ms, although the stand-ins had become cheaper |
| Leaving out the confirmation if the successor waits before its seals | Not built. It would save 6 ms with a lost bucket, but durability would depend on the clocks |

`benchmarks/dependent-writes` had these medians in a development build, on 12 cores of a busy machine:

| Log | A put | With the key's current txid | Of a new key, with `if_txid=0` | Five dependent writes | 20 callers on one key |
|---|---|---|---|---|---|
| Fast | 12.53 ms | 13.17 | 13.36 | 69 ms | 54 a second |
| Standard, on the profile `instant` | 3.70 | 5.20 | 5.18 | 29 | 47 |

So an uncontended condition costs 0.6 to 0.8 ms on the fast log. On `instant` it costs 1.5 ms, probably because the commit waits for the read horizon that the condition's own read has renewed.
The uploads of the profile `reference` vary too much for this comparison.

### The first build

It cut a segment every 5 ms, and checked every unreleased segment. Each row is one run of `workloads/fast_log/writes.toml` for 20 s, with 200,000 keys and 1 KiB values. The generator, the cluster and four stand-ins shared one otherwise idle machine with 32 cores, in a release build without LTO.
The latencies are the client's, and include half of the generator's tick of 1 ms. A lost bucket was paused for 18 of the 20 s. The sequencer uploads each byte to three zonal buckets and in a pack; its feeds are not counted.
The bill has S3 Express's requests and uploads, and all of the standard bucket's requests. It takes transfers between zones as free, and omits storage.

| Writes/s | Buckets | p50 and p99, ms | Uploads, MB/s | Zonal PUTs and reads/s | Both sequencers, cores | $/month, zonal + standard |
|---|---|---|---|---|---|---|
| 100 | 3 | 12.4, 22 | 0.9 | 280, 1,521 | 0.5 | 996 + 508 |
| 2,000 | 3 | 14.7, 24 | 10 | 560, 3,815 | 1.1 | 2,068 + 521 |
| 33,400 | 3 | 16.0, 97; 15.7, 25 | 162 | 597, 4,375 | 1.5 | 3,185 + 660 |
| 120,000 | 3 | 19.1, 37; 19.6, 39 | 579 | 591, 5,139 | 2.3 | 5,913 + 1,316 |
| 100 | 2 | 17.4, 37 | 0.9 | 194, 1,100 | 0.5 | 693 + 537 |
| 33,400 | 2 | 20.5, 42 | 124 | 408, 2,956 | 1.2 | 2,173 + 677 |
| 120,000 | 2 | 23.9, 51 | 442 | 416, 3,639 | 1.9 | 4,066 + 1,300 |

That build deleted no zonal segment, since its listing had a parameter that a directory bucket refuses. The simulated bucket accepted it, and an independent model test found it. The stand-ins' memory therefore grew during these runs.

| Case | Result | Target |
|---|---|---|
| Two buckets paused for 4 s, at 33,400 and 120,000 writes/s | The slowest write took 0.80 and 1.17 s, and none failed. The log was fast again 6 s after the buckets | 2 s |
| Five dependent writes, from Python (`benchmarks/dependent-writes`) | Medians of 54 and 56 ms; at most 80 ms | 75 ms |
| One key's read-modify-write by 20 callers | 61 and 63 a second, 33 to 65 for each caller in 15 s | 45 |
| `faults.toml` at multiple 0.5: one bucket, two, and the active sequencer's zone are paused | No request failed, and no value was wrong. The slowest write took 2.3 s | |
| `peak.toml`, segments 3 ms apart | Writes 49 and 139 ms; gets 1.2 and 4.3 ms; watches 10 ms after the acknowledgement at p99 | 15 and 30 ms; 5 ms; 20 ms |
| `peak.toml`, segments 5 ms apart | Writes 83 ms and 4.4 s, at most 10 s; gets 1.4 and 16 ms; one operation had only 99.2% successes | The same |

Those two runs of the peak had the cores that `logkv up` reserves for requests, which leaves the stand-ins, the uploads and the streams too few. These later runs had the deletions and the [pools' shares](priority-inversions.md),
on a machine whose only other work was a small fault test. `--threads 32` turns the reservation off. No run had a violation.

| Workload | Cores | Write p50 and p99 | Get p99 | Successful writes | The stand-ins' cores |
|---|---|---|---|---|---|
| The peak, 2.5 million keys, 30 s | Reserved | 1.4 and 10 s | 80 ms | 82% | 1.1 |
| | Shared | 26.5 and 45 ms | 13 ms | All | 2.8 |
| The peak, 600,000 keys, 14 s | Reserved | 0.4 and 5.4 s | 91 ms | 91% | 1.5 |
| | Shared | 26.2 and 42 ms | 11 ms | All | 2.8 |
| Half of the peak, 14 s | Reserved | 19.3 and 30 ms | 3.7 ms | All | 2.3 |
| 120,000 writes/s alone, 12 s | Reserved | 19.5 and 49 ms | | All | 2.8 |

So `up` reserves no cores while it runs zonal buckets. With that default, where the generator still has 8 cores of its own, the first row had writes of 31 and 143 ms, a get p99 of 13 ms, and no failure. That a shortage of CPU time makes writes wait 10 s, instead of being refused or falling back, was not traced.

On a machine with a load average of 130 to 250, the log fell back several times a minute, and single writes took 0.6 to 12 s. In the runs whose logs were kept, a claim's one PUT took up to 3.4 s there.

| Time between segments | 33,400 writes/s: p50, p99, zonal $/month | 120,000 |
|---|---|---|
| 3 ms | 16.1, 29 ms, $4,609 | 18.6, 52; 18.7, 30 ms, $7,260 |
| 4 ms | 15.1, 137 ms, $3,717 | 18.2, 46 ms, $6,398 |
| **5 ms** | 16.0, 97; 15.7, 25 ms, $3,170 | 19.1, 37; 19.6, 39 ms, $5,880 |

A shorter interval saved at most 1 ms, since each vote then needed the checks of more segments. The p99 varies more between runs than between intervals.

Three changes have no measurement of their own on a quiet machine:

- A zonal request is hedged after at least 8 ms instead of 25, since a slow PUT delays all later votes of its bucket.
- The previous segment was checked while its response was still outstanding. The rule of three votes has replaced that.
- The random wait of contending writes is at most 30 ms instead of 100. The build before it had 38 updates a second, on a busy machine. The measured build had three uploads, from 25 to 100 ms, on both logs.
  That made a client with 30 ms more latency lose every race on the standard log of a fast bucket, which release 0.5 did not, so the bound now follows the mode.

### The simulator

With the rule of three votes and the marker, 490 new seeds of `--fast-log` from 30,000 on passed, and none failed. The target is 1,000, and a seed takes about 5 s in a development build.
On b6d8ce48, 999 of 1,000 seeds from 31,000 on passed. In the other, the store stayed stopped ([ZB1](bugs/ZB1-epoch-starts-without-a-bucket-identity.md)).

In the first build, 544 seeds had no wrong answer and no lost write. The first 144 preceded the expiry of packs, so 47 of them ended at that check. Of the other 400, with 2,584 fast epochs, one failed by a mistake of the reference,
which dated a packed segment by a later end record. With that corrected, it and 60 new seeds passed.

## The stand-in's profile `zonal`

Nothing was measured on a cloud. Turso has published a mean and p99 within one zone of S3 Express: 6.4 and 7 ms for a PUT of 4 kB, 7.5 and 10 ms for 512 kB, and 3.8 and 4 ms for a GET. The profile fits those with
a log-normal distribution of sigma 0.1, medians of 6 and 3.8 ms, and 300 MB/s. The rest is assumed: 10 ms for a listing, 20 to 100 ms more for 1% of the requests, and 1.5 ms more from another zone.

The stand-in does not know its client's zone, so every request has those 1.5 ms. That costs little, since any two buckets include a remote one. The status and the code of a refused listing are guesses.

Through Tokio's timer, one client on loopback measured medians of 9.4 ms for a PUT of 4 kB and 7.0 ms for a HEAD, instead of 7.5 and 5.3. This profile now sleeps its last 2 ms on a thread, which gives 8.6 and 6.4 ms.
Each is one run of 1,000 requests from Python, in the dev profile on a busy machine.
