# Independent tests of release 0.6

Each section is by a model that wrote none of what it tested.

## Upgrades, promotion and the environment

The tests used development builds of 5d13b2eb, later with the fixes below, and the release build of 0.5. The machine was overloaded, so times are only indications.

### Finds

| Find | Against 0.5 | Outcome |
|---|---|---|
| A follower continued on a fenced source that had become a copy, and its nodes accepted a revoked token | A regression | Fixed ([SE10](bugs/SE10-follower-misses-conversion-of-its-source.md#the-check-outlives-the-conversion)) |
| A paused node on an emptied and reused root joined the promoted cluster, whose index then lacked manifests | Not run; the same code | Fixed ([fenced roots](fenced-roots.md#limits)) |
| A planned move reports a fence that a sequencer with a lost claim and no segment outlasts | The same | Open ([DL43](bugs/DL43-fence-replaces-claim-without-segment.md)) |
| A copy of an upgraded store of release 0.3 opens once both `copy/` and `written-as-copy` are deleted | A regression, which the docs name | Open ([DL16](bugs/DL16-waiting-sequencer-trusts-old-record.md#release-06-tags-no-claims)). With the marker, both releases refuse it |
| `AWS_ACCESS_KEY` with `AWS_SECRET_KEY` selected the host's role, as did a disabled metadata service beside `AWS_SKIP_SIGNATURE=false`. From reading, `AWS_USE_DUALSTACK_ENDPOINT` was ignored | Not run | Fixed: each is refused by name |
| In format 4, a node advised `upgrade-format 5`, which fails while that node is absent | New | The message and the docs are corrected |

### Promises and checks

| Promise | Check | Result |
|---|---|---|
| Adjacent releases run together in any order, and roll back | Five recorded histories of 150 to 240 s under process, network and bucket faults: upgrade, rollback, upgrade, `upgrade-format 6`. Nodes first, sequencers first, and three random orders; one with zones, state runs and a split | Three pass. The other two are explained below |
| A store in format 4 loses nothing in a wrong order | Three orders under load, each with a rollback | No lost write or stale read. After format 6, the processes and commands of 0.5 exit with the cause |
| Earlier stores and backups open whole | 18 fixtures, each opened directly, rolled back, backed up and continued by both releases, and promoted | The latest keys and their txids equal those that 0.5 reads. `rebuild-index` refused the eight whose claim has an unresolvable address, and `promote` and `rebuild-index` the unopened backup |
| A move works between releases | The 15 combinations of cluster, follower, command and standby that include this release | No lost write |
| Tokens of 0.1 to 0.3 are refused | Four fixtures, with a revocation through 0.5 and a rollback | As documented |
| Programs of 0.5 keep working | 18 commands in formats 5 and 6, and nine calls of the Python client | Only `token revoke earlier-releases` fails, as the changelog says |
| No delayed change replaces a later one | Six kinds, with and without a version, three kinds of request ID, and each pair of node and sequencer | It holds if either has this release. A repeat is never applied twice |
| `last_txid` is exact or marked | A deleted usage record, read through nodes of both releases | The exact txid was always within the range |
| A reported fence holds | 107 forced promotions with random failures of the source's requests, lost claims, takeovers, a paused cluster and kills, each with a healthy repeat. Two recorded histories with two moves each | No write after a reported fence, and none lost up to the reported txid. 35 first runs reported no fence, and every repeat did |
| The defaults fit 1 GiB | Peak resident memory, not enforced: 700 MB of state with restarts, scans and replays; 10,000 unread watches; 400 writers of 1 MB; failing index uploads | The node reached 871 MiB. `logkv up` reached 1,513 MiB of 2 GiB in an import |
| Silent pooled connections cost little | All connections of the active sequencer, and of a node | The next write took 0.4 to 0.6 s, against 5.7 s in 0.5. A cold get took 0.7 to 1.5 s, against 5.3 s |
| Restrictions do not kill a process | 21 filters, limits and hidden file systems | Servers ran under all. With a stack of 256 KiB, `backup` and `verify` abort with a message |
| Suspended versioning is recognized | MinIO, with a takeover | No full listing of the log after the start |
| No proxy gets a request for credentials | Four variables for proxies, against loopback mocks | It holds |

In one upgrade, the checker expected a refusal without `settings_version` while only 0.5 ran, so later runs omit that probe. In another, a node of 0.5 refused a time between the floor's txid and the
floor's time, 21 ms later. That time was older than the retention had been, so the checker's rule is too strict there.

Of 56 earlier reproductions, 50 pass, with `settings_version` added to their requests. Five follow into a fenced root in their setup. One lacks `--open-backup`, and fails on 0.5 too.

### Leads

- A sequencer with `--memory-limit 1GiB` reached 870, 1,013 and 823 MiB under 700, 1,300 and 2,000 writers of 1 MB. Its buffers' bounds add up to more than that limit, and do not follow it.
- After silent connections, one of three first writes of 900 kB and one of ten cold gets still waited 5 s.

### Changed checks

The rewritten tests of the fenced roots, the reported fence, format 4, the tokens, `settings_version` and the environment are as strict as before, or lost only their mechanism, with two exceptions:
the follower's test of SE10, which is replaced, and the refusal of a copy without a marker, which is DL16 above.
The schedule of 576f6bc6 accepts a refusal only after a pause above the retention, and then checks the expiry and the absence of a fence.
The history checker no longer requires the reads of a copy that is never promoted to be counted, which the docs of 0.5 already excluded.

## The log's checks, barriers and sizes

The tests used release builds of 6c6f1157 and 410e58b7, development builds with the fixes below, and the release build of 0.5. The machine was overloaded, so times are only indications. None showed a lost write or a wrong answer.

### Finds

| Find | Against 0.5 | Outcome |
|---|---|---|
| The backlog of sizes never ended while a shard built an image each minute, so a few writers' sizes stayed up to 60 s old | A regression | Fixed ([size measurement](size-measurement.md#design)). They are under 10 s old again a minute after the others' last write |
| On a fast bucket, a client with 20 ms more latency won 1% of a contended key's updates | A regression | Fixed ([P5](bugs/P5-nearest-client-wins-condition.md)). It then won 15 times in 15 s, against 2 or 3 before the fix and 21 to 31 in 0.5 |
| On stripes, commits wait for slow or failing HEADs | A regression | Open ([HG140](bugs/HG140-striped-log-waits-for-slow-heads.md)) |

### Promises and checks

| Promise | Check | Result |
|---|---|---|
| No write that starts after the bucket has lost a committed segment is acknowledged | 320 random deletions of the last 0.05 to 0.9 s of `log/`: one bucket or 3 stripes, 3 to 120 transactions a second, eager hedging, slow or failing HEADs, listings and PUTs, and half with a handoff, pause or kill | It holds. 190 certainly lost an acknowledged write, and none of those acknowledged a later one. 42 others continued, and had every acknowledged write after a restart with an empty cache |
| Every size is exact | Six runs of 6 minutes with 2,600 or 5,200 tenants, one of them of 0.5: overwrites, deletes, times to live, deletions of tenants, restarts, a split, and a cluster with both releases. Each was polled every 10 s | Every size was one that its tenant had had, and the last ones were current |
| A quota applies within 60 s, and never within the quota | Five tenants in each of those runs crossed theirs over ten times | At most 5.2 s, and no wrong refusal |
| Reads and events are billed exactly | 150,000 gets in pipelines and 960 events on three nodes; 22,900 gets by HTTP; names of up to 63 bytes | Equal to the clients' counts |
| No node serves a revoked token or a deleted tenant after 20 s | Cached gets at a txid on open pipelines, of a node without sequencer and bucket and of a paused one | Both refuse in time |
| A pipeline's framing errors are unchanged | Eight empty, truncated, compressed, oversized or malformed bodies, for both bidirectional calls | The same statuses as in 0.5 |
| The guarantees hold under faults | Recorded histories of 300, 610 and 660 s with process, network and bucket faults, and 12.8 million checks. The longest had debug assertions, three zones, the state on disk and a split | Two passed. The third had one report, below |

In that report, the load sent a deletion whose request ID was 5 s ahead of the clock. It got `condition_failed`, and a repeat with the same ID was applied. The load reads `settings_version` again for each attempt, and only
a repeat with the same version is promised the same outcome. So the load appears to be at fault, though the record lacks the versions that it sent.

Writes that were in flight at a loss, which no promise covers, were acknowledged up to 470 ms later while the checks took 400 ms, and up to 370 ms later in three such trials of 0.5. After a pause of the sequencer, it was the pause's length.

The changes of these commits weaken no test. The log's tests keep a cut every 7 ms, which gives them the overlapping segments that they had. The rollback test also runs with the default cut and on stripes, but those of lost seals and handoffs do not.

Not tested: MinIO, request cores, the attribution of CPU time, and a period that ends during a backlog of sizes.

## Recovery and admission

The tests used a release build of 6c6f1157, a release build of about 837ca88f, a development build of 410e58b7 with the change of d83db350, and the release build of 0.5. The load average was 80 to 480 on 32 cores,
so times are only indications. No run lost a write, gave a wrong or stale answer, or skipped a change in a watch.

### Finds

| Find | Against 0.5 | Outcome |
|---|---|---|
| One transaction of 3 MB overdrew its shard's rate, and the log was empty for 4 s in every 8. The other tenants' write p99 was 9.3 s | A regression from 0.3 s | Fixed in 09d83890. The p99 is now 2.5 s, without failures ([RA1](bugs/RA1-light-tenants-wait-near-the-tail-bound.md)) |
| With the links between nodes cut, repairs exceeded the resend budget, and the gets' p99 was 1 to 10 s for 3 s. With 20% loss there and slow segment reads, it was 2.6 s | A regression from 10 ms | Fixed in d83db350. The worst seconds now have 80 and 224 ms |
| After an outage of over 10 s, a shard with a working indexer refuses all tenants | The same | Open ([RA1](bugs/RA1-light-tenants-wait-near-the-tail-bound.md)) |
| Gets fail while the writes exceed the links of all nodes | Worse at 10 Mbit/s, and better in one run at 100 | Open ([RA2](bugs/RA2-full-node-links-fail-reads.md)), after one failed attempt |

### Promises and checks

| Promise | Check | Result |
|---|---|---|
| A lagging replica gets exactly the committed slices | Four recorded histories of 200 to 300 s, with kills, pauses of about 70 s, partitions, slow nodes and links, and failing segment reads during restarts and takeovers. Among them: zones, state runs and a split; a retention of 10 s with rebuilds of the index | All pass. The replicas fetched 4 to 292 MB from nodes in each, and were reset 31 times in all |
| Both releases catch up together, and format 6 starts at any time | Three histories in which each restart chose a release. Two enabled format 6 within 2 s of a node's restart | No rule for data was violated. The checker reports only the changes without `settings_version` that 0.5 accepts |
| The same, in the simulator | 250 new seeds each of the default mode, `--takeovers` and `--rollouts`, and 24 of `--capacity` | All pass |
| A damaged segment is never applied | A flipped bit, another slot's segment, a truncation and a deletion in the tail, before one replica restarted, and before both | One replica recovered from the next manifest without a failed get. With both, gets were `data_corrupt` until the object was restored. The deleted one could not be restored in that setup |
| Each segment is downloaded about once | Two nodes restarted with a tail of 711 MB | 3,064 downloads for about 2,200 segments. The gets' p99.9 was 7.2 s, against 5.3 s in 0.5 |
| Small clusters recover | One node with a sequencer of 16 MiB, through restarts, an index stall and a pause. One replica with a slow, a restarted and a paused node | No get failed. Writes were refused only near the tail's bound, and the rate returned |
| Large clusters recover | 60 nodes, through a restart of all and two pauses | No wrong answer. The machine was saturated, so the times say nothing |
| A healthy cluster is not throttled | The periods before each fault, at up to 32 MB/s | No write was refused |

A node that restarted empty on a link of 40 Mbit/s was not warm after 95 s in either release, with 110 MB of state and 1 MB/s of writes. That was not traced.
Not run: a closed-loop import at full rate, promotions during a catch-up, and TLS between segment servers.

### Changed checks

These were compared by reading. The tests of the pacers and of the sequencer's prefetch went with their mechanisms. The others check as much as before, with these differences:

- `remote_pacing` now accepts `throttled` for the heavy writer, as the changelog says, and needs 15 instead of 5 writes before the pacing starts.
- `live_and_late_replicas_get_exactly_their_shards_rows` allows 1.25 reads of each segment, where it allowed none.
- `replica_that_falls_behind_its_feed_loses_its_reads` accepts a cold replica in place of a slow node, but checks after every write instead of once.
- The four tests in `feed/catch_ups.rs` run only in format 5, and `feed/fetches.rs` covers format 6.
- `unshared_writes_leave_the_sequencers_link_to_the_log` is new, and bounds only the writes' latency, not the lag of the replica that gets no bytes.

## The feed, digests and prefix conditions

This independent model test used a development build of e8adb912, one with the fixes below, and the release build of 0.5. The load average was 25 to 180, so times are only indications.
No feed had a gap, a repeat, a wrong order or a leak, and no condition had a wrong outcome.

### Finds

| Find | Outcome |
|---|---|
| With `reads_per_s` of 5, a transaction with 30 prefix conditions was throttled in every attempt, since each replay was admitted alone | Fixed. They are admitted together, like conditions on keys |
| Each prefix condition was billed as a history call, although conditions are free | Fixed |
| `verify_digest.py` accepted a value of 100 that was shown as 1 with the rest in `value_base64`, a repeated name, an added row without `changes`, and another tenant in the first line. `audit` refused all of them | Fixed |
| A feed that started just before an unreadable header could name the intact next segment as corrupt | Fixed, for one more header read in some searches. With two damaged segments it may still name the later one |
| `partition=` without a value gave a consumer every tenant | Refused in HTTP |
| `audit --digest` refused an indented digest, and ignored text after its first line | Fixed |
| Beside 60 to 250 stalled consumers, a new feed on their node waited from 7 to over 20 s, and beside 8 for 4 s on a node with a limit of 1 GiB. Puts, gets, watches and prefix conditions took at most 0.3 s | Open, and documented. All feeds share one memory account |

With segments of 3 MB, stalled consumers raised a node from 34 MiB to 1.4 GiB resident, of which the pools counted 0.5 GiB. With `--memory-limit 1GiB` and 60 of them, it reached 492 MiB. Updating the read-ahead's
reservation after each slice did not lower the first figure (1.6 GiB), and was dropped. The memory was returned after the consumers closed.

### Promises and checks

| Promise | Check | Result |
|---|---|---|
| A partition has each transaction once, whole and in order | Five runs of 70 to 150 s with 2 to 5 nodes: 42,000 plain writes, 121 deletions of tenants, tenant retentions, expiries and 142 faults. Those were kills, pauses, handoffs, switches of the log, and kills of both sequencers while most uploads hung. One run had relays, and one a split by size. Eight consumers in HTTP, Python, TypeScript and the command line, and 292 past ranges | 321,000 events agree with the acknowledged writes and the histories. No range had a hidden tenant or an earlier deletion's history |
| The Parquet sink loses and repeats no row | 156 kills in those runs | It holds |
| A retained txid is a start | 4,066 starts, most at or near the floor of a 12 s retention, across about 30 handoffs and idle periods of 35 s, on each kind of log | Each was complete, or `history_expired` below a higher floor |
| A prefix condition holds exactly if nothing changed | 17,200 answers with a commit and 7,900 refusals in the five runs, with concurrent and later repeats, up to 62 prefixes, and keys of 1,024 bytes. Ten callers booked slots beside 120 MB of keys | No wrong or second commit. Each refusal named a real change, except 14 whose tenant was deleted before a consumer saw it |
| The queue records each result once | 756 jobs, with 40 kills and 5 pauses of workers and producers, and 5 kills of servers | It holds |
| Equal ranges have equal digests | 12 ranges and prefixes on three nodes, in Python and in exports; during kills, and after `rebuild-index`, a backup, its restore and a rotation | Equal. A verifier written from the document agrees |
| `audit --public-key` detects every edit | 28 edited or wrong files, and 500 flipped bits | It accepted only edits that change no signed content: `row_count`, the CRC, an added field in `export`, and the name of a digest's field that has its default value. CRLF, a byte order mark, UTF-16 and an array pass |
| Release 0.5 | Its exports, a digest of its range, and a feed across `upgrade-format 6` | They audit and import, and 0.5 audits an export of 0.6 |
| Bad input is named | About 90 requests and commands | All are, except the empty partition. The command line refuses `--if-unchanged ""`, so the whole tenant needs the JSON form |

The commits of these three capabilities weaken no test that their removed lines show. Not tested: separate machines, TLS, a start thousands of epochs back, lost packs, a cluster with both releases, and digests in TypeScript.

## Relays, cached scans and the disk's queue

This independent model test used development builds of e8adb912, e6a08afc and f01916ea, and the release build of 0.5. The load average was 25 to 200, so times are only indications.
It found no defect: no lost or repeated write, no stale or wrong answer, no gap in a watch and no panic.

### Promises and checks

| Promise | Check | Result |
|---|---|---|
| A relay's fault causes no wrong answer | Six recorded histories of 120 to 160 s in three zones, with about 200 faults and 3.9 million checks. Four had 5 to 7 nodes in groups of 3, two had 40 nodes with the default, and one of each size had the fast log. Most faults chose the current relays, singly or all at once: kills, pauses from 30 ms to over 10 s, one-way cuts to members or sequencers, cuts of the members' own sockets, and resets, also during takeovers and handoffs. One history had values of up to 400 kB | No rule for data was violated |
| A relay's failure costs its members under a second, and is not their failure | 24 faults of about 5 s, one at a time, on 8 and 40 nodes, with a writer on each node | No member's write failed, the slowest took 0.87 s, and no member lost its connection or was reported lost |
| A cluster of 0.5 upgrades and rolls back | Two histories under load, each with an upgrade, a rollback and an upgrade in random orders. The second, which is one of the six, then ran `upgrade-format 6` | No relay in format 5, and every node had one 5 s after the command. The checker reported only the changes without `settings_version` that 0.5 accepts, and once the [repeated deletion](#the-logs-checks-barriers-and-sizes) |
| A cached page equals the log at its snapshot | 260,000 pages in three runs, of which the leaves served 176,000. Each tenant repeated 80 scans in both directions, with limits of 1 to 10,000, `keys_only`, `as_of` and cursors. The keys were deleted and put again, new, queued, expiring, or had NUL and 1,024 bytes. The runs had 46 deletions of tenants, two splits, takeovers and pauses. One had 8 MiB of memory with damaged cache files, and one the fast log | Every page was equal, and none was stale |
| A damaged cache file causes only misses | 250,000 keys on two nodes with 52 MiB each. 58 times, a file was truncated, or had 300 bytes replaced or 300 pages zeroed or copied. A flood of gets overlapped that | 1.9 million values were right, with 2,484 corrupt reads and 5,062 refusals by the disk. No request took over 6.2 s |
| An overload causes no wrong outcome | Three nodes and their generator on three cores, with floods of writes and scans, a sequencer's kill and a node's pause | 14 million values and 1.3 million records of history were right. About 11,600 reads timed out at 15 s; see below |
| Waking a hot prefix in turns loses no event | 400 watches over HTTP, of which 100 closed during 331 writes | Each open one had every event within 72 ms of its acknowledgement |

### Leads

- The reads that timed out were scheduled 2 to 5 s before the sequencer's kill, while the generator was up to 7 s behind. A backlog yields to new requests, which may explain them. That was not traced.
- On the starved machine, members changed their relays often: 3,545 and 1,155 times in the two histories of 40 nodes, with 25 and 34 faults. After successive faults, one of two relays had 38 of the 40 nodes, since a member avoids a failed relay for 30 s.
- A third run of 40 nodes was stopped unchecked, because its bucket waited for a core 95% of the time and no epoch lasted.
- Side by side on that machine, a cluster with the overflow queue answered 59% of its gets with a p99 of 1.1 s, and one of e8adb912 answered 30% with a p99 of 15 s. That was one run.

### Changed checks

The bound on a device's own queue rose from 7 to 13 ms for three nodes on a disk with 16,000 reads a second that 100 tenants overload. **That test is less strict,** and it records a real [cost](disk-depth.md#the-price): 192 reads take 12 ms there.
The other three devices keep their bounds, and so do the device's use and a read's 210 ms. The new test with one heavy tenant keeps 7 ms. The test of urgent rewrites starts half as many transfers for each read, of twice the size.
The commits of the relays, the leaves and the overflow queue remove no assertion from their test directories.

Not tested: hundreds of nodes, TLS through a relay, the packet counts, and a relay with a limited link. The scans' runs did not count the uncommitted writes that their takeovers discarded.

## The fast log

This independent model test used development builds from e8adb912 to 1fa3d551, with four zonal stand-ins. The load average was 65 to 160, which caused fallbacks of its own, so times are only indications.
The recorded histories were checked against a log that the test parsed from the segments, packs and end records. The fixed scenarios wrote unique keys without retries, and read each on another node.

### Finds

| Find | Outcome |
|---|---|
| **No segment was ever deleted from a zonal bucket,** so those grew without a bound and kept expired values. Every listing of a directory had `start-after`, for MinIO's directory markers, and a directory bucket refuses that. The simulator does not use the S3 client, and the holder logged the failure only as information | Fixed. It had also hidden every race with a deletion from real processes, so the scenarios were repeated afterwards |
| **A copy of a data directory made its source lose an acknowledged write.** The store of `up` used stand-ins outside that directory, and was killed before a pack. Its copy had the same location, `s3://logkv`, so it adopted the unpacked segments and deleted them | Fixed. A location omits its endpoint only for a zonal bucket that is named too. On another port, such a store of `up` now counts as a copy, and stays on the standard log |
| **A copy that lacked a pack before a later one could never be opened.** `abandon-fast-log` refused, because the source's zonal buckets were intact | Fixed. It proceeds if two intact buckets lack that pack's first segment |
| `enable` accepted one bucket under another address and another root at once, and a bucket whose listings fail. If one bucket was silent, it blamed the first URL | Fixed |
| In a stall of the machine, a follower lacked writes that were older than its lag, in 4 samples within 0.7 s | Open. [backups.md](../docs/backups.md#with-the-fast-log) documents it for packs that are late, but the standard log has no such exception |

### Promises and checks

| Promise | Check | Result |
|---|---|---|
| A zone's loss causes no lost write, stale read or gap in a watch | A history of 30 minutes: 303 epochs, of which 176 were fast, 92,950 transactions and 4.4 million checks. It had 60 emptied buckets, 18 zone losses with the holder, 62 changes of the setting, and kills and pauses during transitions. Zonal buckets failed, lagged and dropped responses, singly and together, and links were cut | It holds. The one report was a [repeated deletion](#the-logs-checks-barriers-and-sizes) whose attempts had different versions, which is the load's mistake |
| The same, with fewer fallbacks | A history of 17 minutes: 132 fast epochs, 54 emptied buckets and 23 zone losses with the holder. One fault commits on two buckets, and then loses one of them with the holder. Two shorter histories preceded the first fix | It holds, and the checker detected all 29 corrupted records |
| Switches and failed buckets fail no request | Two runs, each with 18 commands, after which the unused buckets were emptied, and with five kinds of fault in one and in two buckets | None of 9,574 writes failed, and the slowest took 0.9 s. `enable` once refused a bucket at 80 ms under the load |
| Copies and promotions have every write | 11 checked backups under faults, 4 promotions in a history of 330 s, and six cases twice: planned and forced, with one or two buckets failing, or without their endpoints | No write was lost. The planned run without endpoints fails before its fence |
| Without a sequencer, a read at a txid and a backup are complete or fail | Unpacked writes, with no bucket lost, one emptied, one silent, and one emptied beside a lagging one. Then a takeover, `rebuild-index` and `verify` | It holds. A backup can fail with only one bucket emptied, if the other two disagree on the last slot |
| Values expire everywhere | A retention of 10 s, with a replaced bucket whose deletions failed, and a holder that resumed after the expiry | No segment, pack or zonal object had a value 43 s after the deletions |
| Limit 1 | Two buckets and the holder were killed, after packs had failed | The store continues when one bucket returns. Otherwise `abandon-fast-log` loses exactly the writes after its txid, 2.0 s of them, and no txid is reused |
| Limit 2, and the standard bucket's failure | Its last 0.6 and 4.5 s were removed, and it had five kinds of fault | No write was acknowledged over 2.5 s after the removal, which is the test's bound. Writes resume within 3.4 s of a fault's end |

The checker also reported twice a time that was refused although it resolves to the floor's txid. Both preceded the error's `earliest_time` by about 20 ms, and were older than the retention, so its rule became a note.

### Changed checks

The simulator's count of failed requests now begins once the servers have started. The promotion model has three rules instead of four, since a copy stores segments and no end record. Neither checks less of the store.

Not tested: AWS, separate machines, high rates and full packs, a full bucket, clock faults, a forced promotion after the death of the holder, and more than one store in a zonal bucket. The fix of the location has one manual run and a unit test.

## Aggregates, newest-first history and the other clouds

An independent model test, on development builds of eecb518d and c02c56f9. The load average was 55 to 590, so times are only indications. Every bucket was on loopback, with static credentials or a mock of the token endpoint.

### Finds

| Find | Outcome |
|---|---|
| A planned promotion from a `gs://` source under writes failed after its fence in 4 of 12 runs, so neither region served until a repeat. Its seal met a slot that was written within the last second, and eight attempts can end within 0.64 s | Fixed: a throttled upload continues until an attempt has started 1.1 s later. Then 24 of 24 succeeded |
| `az://CONTAINER/ROOT?sig=…` made the signature part of every object's name, and one in the endpoint was stored in copy records | Fixed: both are refused |
| A service account's key in a variable for its path, or quoted twice, was printed in the error | Fixed: refused by name |
| An Azure endpoint with a path and a trailing slash failed every request with 400 | Fixed |
| Azurite answers each batch of deletions that has an account's signature with 500, since it has no rule for that operation. A container's signature works | The emulator's. An account's signature is therefore untested for deletions |
| A sum skips `0e40000`, a `1.` with 900 zeros, a document with a lone surrogate in a member's name, and one with such a string or `1e999` in an earlier duplicate of a member on the pointer's path | Open. Each is counted in `skipped_count` |
| Beside three nodes of 0.5, the Python client got `invalid_argument` ("has no operation") for 11 of 12 tenants, although its endpoint ran 0.6. HTTP on that node and the command line served all | As the upgrade's steps say |
| A history without `after` can get `history_expired` while its tenant is being deleted, in 17 of 12,452 reverse ones | Open. A history in txid order does the same |

### Promises and checks

| Promise | Check | Result |
|---|---|---|
| Answers are exact at any txid | Three runs of 400 to 480 s on a real disk, through HTTP, gRPC, Python, TypeScript and the command line, against a model of 2.5 million changes. They had 13 kills of nodes, 16 takeovers, 96 deletions of a tenant, a retention of 20 s, a split, and bases of up to 300 MB | 8,014 aggregates, 9,064 reverse histories and 1,320 diffs, of which 209 had over 2,000 keys, equal the model. Each `next_through_txid` over HTTP and the command line was accepted |
| A moving floor fails no read without points | About 15,000 reads under a retention of 1 s and 11 handoffs | No error |
| The rules for numbers and JSON | 1,620 values, most of them mutations of one document, against Python's parser | Equal, apart from the find above |
| Bad input is named, and a token stays within its prefix | About 60 pointers, points, limits, cursors and tokens | As documented |
| Long reads evict nothing | A tenant with 6 MB of cached rows, beside four loops of sums, counts or reverse histories over 250 MB, on a node with 96 MiB | Its gets needed no disk read during or after them. Their p99 was 0.6 to 4.5 ms, and 2.7 ms alone |
| Usage, and the console's totals | Each read through each of three nodes; 130,000 keys with a prefix, a past txid and a live change | Exact. After its tenant's deletion, a live view keeps the totals of its last snapshot |
| Only a definite absence renews a lease | A proxy answered the probes with a bare 404, an HTML page, two other error codes, 429 and 416, on S3, Google, and Azure with a key or a signature | No latest read succeeded. With the code of an absent object, all did |
| No acknowledged write is lost | The same four for 150 s, with 42 kills and 34 pauses. The proxy also truncated listings, damaged and delayed uploads, and lost or replaced responses | 4,966 writes exist once each, 11,871 reads were current, and `verify` found nothing |
| A store moves between clouds | Five promotions in a row under writes, with those faults on the followers, and then a restore and `logkv up --bucket-url` on each of the two | All 3,066 writes exist once. In another run, at a load average above 400, one promotion from Azurite timed out before its fence |
| A signature stays secret | Errors, logs at the level `trace`, copies and data directories | `AZURE_STORAGE_SAS_TOKEN` appears in none |
| S3 behaves as before | The methods, query parameters and header names of a short run of 0.5 and of 0.6 | The same seven forms |

Not tried: either real cloud, a host's identity, the Azure CLI, Google's token endpoint and key files, a forced promotion between clouds, the time of a cold diff, and aggregates beside the peak. Nothing shows that a read met a partial base.

### Changed checks

`test_replay_that_expires_after_an_old_version_is_repeated` covered the console's search by windows, which is deleted. Its replacement is as strict for the one request that remains, and also checks the listed txids.
The old test's first case, a range that starts below the floor, is now the node's, which the simulator and the second row above cover. The two commits loosen no other test.

## Refused writes, hot tenants and congested relays

This independent model test used development builds of eecb518d, 15ba155b and c02c56f9, an optimized build with the changes to the relays, and the release build of 0.5. The load average was 55 to 580, so times are only indications.
It found no lost or repeated write, no applied refusal, no stale read, no gap in a watch and no panic.

### Promises and checks

| Promise | Check | Result |
|---|---|---|
| A refused write is never applied | Three runs of 70 to 80 s with the cluster on two cores, at least one of them with relays. 114,000 writes of unique keys came from HTTP, and from the Python and TypeScript clients of both releases with timeouts of 0.6 to 15 s. The 29 faults were pauses, kills, handoffs and slow uploads | None of 2,608 refused writes is in the history, of which 667 had expired in a node's queue. Each acknowledged write is there once, at its txid |
| An overload causes no wrong answer in the Rust client | `logkv bench` and five nodes on two cores, with 4,000 watches, floods of writes and scans, a takeover, a pause and a handoff | 17 million values and 601,000 records of history were right |
| A watch has no gap, repeat or disorder | Four runs with 3,000 watches in each Python and TypeScript client, two of them also with the clients of 0.5. Some subscribers stalled for 20 s or reopened their watches, during kills, drains and handoffs | 1.1 million events equal the histories |
| A relay's fault causes no wrong answer | A history of 12 minutes with 7 nodes in groups of 3: 164 faults, half of them aimed at the current relays, 36 epochs and 7 million checks | It holds, and the checker detected all 29 corrupted records |
| A relay's failure costs its members under a second | 16 faults of about 5 s, one at a time, on 8 nodes | No member's write failed, and the slowest took 0.61 s |
| A member whose own socket is cut leaves the sequencer | Four cuts of 5 s, in either direction | Each member left and returned, and no write failed |
| A hot tenant's reads are linearizable | 9.5 million gets, batch gets and scans in Python and TypeScript, 99% of them counted as hot, beside writes through the same and another client. In one of two runs every node was a replica, so each node's fault hit the tenant | No stale or failed read in 29 faults. The slowest took 1.9 s |
| The Python and TypeScript clients work with nodes of 0.5 | The checks of refused writes and of hot tenants, once each: 21,600 writes with 72 refusals, and 4.8 million reads | It holds |
| A cluster of 0.5 upgrades and rolls back | `benchmarks/rolling-upgrade` twice, at 3,700 and 14,500 requests a second | No failed request or violation. Both runs missed latency limits on the busy machine, so the script failed before its final `verify` |

### Members stay on a congested link's relays, at a price

Eight nodes in groups of 4 had 240 writers of 100 kB for 25 s, and one writer of a light tenant each. The sequencer's inbound link had a queue of 0.4 s. Each pair ran side by side, and all outcomes were right.

| Link | Build | Relay changes | Heavy writes acknowledged | With an unknown outcome | Slowest light write | Light writes under 2 s again from |
|---|---|---|---|---|---|---|
| 80 Mbit/s | 15ba155b | 157 | 1,800 | 0 | 2.7 s | 25 s |
| | c02c56f9 | 1 | 1,929 | 0 | 5.6 s | 30 s |
| 16 Mbit/s, two runs | 15ba155b | 26, 19 | 469, 393 | 105, 64 | 10.2, 9.5 s | 30, 30 s |
| | c02c56f9 | 15, 18 | 282, 246 | 212, 302 | 10.2, 10.2 s | 45, 35 s |

The probable cause, which was not traced, is that each lane of a cluster this small may have its stream's whole window of 1 MiB on the trunk. Those writes cannot expire,
the tenants take no turns there, and a stream that exceeds its window sends them again. The 16 windows are 8 s of the slower link. The bound of 256 MiB for all lanes would be 2 s of a link of 1 Gbit/s.

### Leads

- The Python client needs about 5 s of CPU time to open 3,000 watches at once, and they all start near the end. With load averages of 450 and 580 and a fault every few seconds, 90 and 1,859 had not started within their timeout of 60 s.
  The client of 0.5 had 60 such failures in the first of those runs. The two later runs had none.
- When a node with hundreds of a Python client's watches exits, asyncio logs `socket.send() raised exception.` hundreds of times. One run with the clients of both releases had 1,686 such lines.

### Changed checks

The commits of the write queue, the batch pacing and the relays weaken no test in their test directories. `restarted_node_is_warm_only_once_it_has_the_hot_rows_of_its_peer` left with its mechanism.

Not tested: more than 8 nodes, and so the bound on the relayed bytes, TLS, the fast log, and hot tenants with zones.

## The tuned fast log, unsent writes and the terminal seal

This independent model test used development builds of eecb518d, 15ba155b and c02c56f9. The load average was 65 to 550, so times are only indications. No acknowledged write was lost, and no read was stale.

### Finds

| Find | Outcome |
|---|---|
| **After [DL43](bugs/DL43-fence-replaces-claim-without-segment.md)'s lost claim, a second copy was promoted without `--force`,** with the message that no write is lost. The holder had met the seal and claimed the next epoch, so the newest claim was not terminal. For the same reason, a backup of the source named no successor, and its nodes reported a timeout instead of the fence | Fixed in c02c56f9, with which all six cases pass. The time between the claimant's two PUTs remains |
| A deletion that got `condition_failed` is applied when it is sent with the same request ID and a newer `settings_version` | The product is right, as explained below. [admin-api.md](../docs/admin-api.md#repeated-and-concurrent-changes) now says so |

### Promises and checks

| Promise | Check | Result |
|---|---|---|
| A zone's loss causes no lost write, stale read or gap in a watch | One history of 30 minutes on eecb518d, with three zones and a network namespace for each process: 244 epochs, of which 177 were fast, 115,308 transactions and 4.9 million checks. It had 64 emptied buckets, 18 zone losses with the holder, 32 changes of the setting, paused holders, partitions and failing buckets | No violation, at the first attempt |
| A segment's checks may end at its third vote | 114 takeovers while packs failed and each bucket delayed a fifth of its PUTs. The holder was killed or paused, and one bucket was emptied, was unreachable, or lost its segments but not its identity | All 35,531 acknowledged writes survived, and `verify` passed |
| No commit precedes the end of a read horizon | Two histories of 120 s with the Rust client's pipelines: the fast log with a horizon of 100 ms, and the standard log. The timer only wakes the appender, which reads the clock again before it commits | No violation in 1.7 million checks |
| A write that is refused never commits | Four runs of 120 s on both logs, with 240 writers, mostly of 150 kB, and a node's link to the sequencers of 6 Mbit/s. Two runs also limited the uploads. Connections were reset, replies dropped, and processes paused, and in one run killed | None of 5,714 `throttled` and 1,126 `unavailable` writes was stored, and all 15,141 acknowledged ones were. 15,326 had an unknown outcome |
| A follower's lag covers every write that its copy lacks | 3,614 samples in 13 cases: failed and slow packs, a stopped holder, emptied and silent buckets, a restarted follower, a takeover, a fallback, switches and handoffs. Each ended with a forced promotion without the source | It holds, by at least 26 ms. The oldest lost write was never older than the lag: 0.4 s against 1.35 s without a fault |
| A reported fence holds, and both roots stay intact | 28 stores, half of them fast, with 112 runs of `promote`, most of them forced or with failing requests, of which 42 were killed. Then `verify` and `backup` of the source and of the promoted store, and a cluster on each backup | No write was lost, and none was acknowledged after a fence |
| Other copies of the fenced source continue from the promoted store | A follower's copy and a later backup, on both logs | It holds, so no copy takes the source's terminal seal |
| Promotions under faults keep one log | Two histories on the fast log, with two and three promotions | The first **failed** by the checker's mistake. It required equal slots in both roots, and reported only slot 0 of each terminal epoch, where the source now has a seal and the copy its first segment. The second ran with that one exception, and passed |

A history of 60 s on f77aaa7f preceded these. It passed, and the checker detected all 29 corrupted records. The division of the appender changes no statement, by a comparison of the sorted lines.

### Changed checks

The history checker now sends every attempt of one deletion with the same `settings_version`. That corrects its load. A refusal is final for its ID together with its version, and the documented replacement has a new ID and a new version.
The sequencer logs no refusal, so it cannot recognize a refused ID. No rule of the checker changed, and a refused deletion that is logged still fails it.
Its load no longer repeats an applied deletion with a newer version. A separate script did, on both logs and after a takeover: each repeat got the original txid, and deleted nothing.

The unit test of checks on a segment in flight was deleted with that mechanism. The simulator now dates a fast segment by its second copy, which is stricter for the follower's lag.

Not tested: AWS, separate machines, high rates and full packs, the marker of a takeover without seals, clock faults, writes through relays, and DL43 in format 5 or after a handoff.

## Compaction by key range, history on disk and saved hot rows

This independent model test used development builds from eecb518d to c02c56f9, with three nodes whose caches were on a disk. The load average was 20 to 560, so times are only indications.
It found no wrong answer, lost write or stall.

Three tenants overwrote, deleted and expired keys. A watch built each tenant's model, and was compared with the acknowledged writes. Nine runs of 200 to 360 s had 6.4 million changes, and compared
417,000 gets, batch gets, scans, diffs, counts and histories at txids up to 150 s old, and 14,000 latest batch gets. The reads' only error was `history_expired`.
Two runs had a state of 230 MB, and so up to three ranges. Five used a copy of the binary with ranges of 8 MiB and files of 1 and 4 MiB, which gave up to 17 ranges.
The bucket delayed the uploads of one range, and each fault followed a manifest with a partial base, of which there were 328.

| Promise | Check | Result |
|---|---|---|
| A partial base changes no answer, and survives its indexer | 18 kills and 7 pauses of the indexer, 7 kills of all nodes and 7 of both sequencers, and 6 corrupted state files. Two runs delayed the downloads of one range | It holds |
| Maintenance accepts it | 9 `verify`, 7 `rebuild-index` and 6 verified backups among those faults, and a `verify` after each run | One `verify` failed, correctly: it named the file that the test had corrupted. No other object was missing |
| A split inherits it | Two splits, each with the deletion of one of the shard's two tenants. One parent's last manifest was partial | It holds |
| Release 0.5 uses the new files in format 5 | Two runs of upgrade, rollback, upgrade and `upgrade-format 6`, one with the default sizes. 0.5 verified both stores, and backed one up | It holds. 0.5 replaced and deleted the ranges' state files, and no manifest was partial before format 6 |
| A deleted tenant's bytes are erased | A search of the bucket, the caches and `0.hot` at the end of each run | Eight runs had none. The other ended 25 s before its bound, and one cache file still had some |
| A damaged cache costs only misses | 1,500 overwrites of 64 bytes in each running node's cache, twice, and a truncated, an outdated, a random and another store's `0.hot` | It holds. The nodes counted the corrupt reads |
| `tenant_size` names the tenant | A state of 66 MB on caches of 64 MiB, under faults | It does, and no read failed |
| A hot tenant's reads succeed during its bases | `logkv bench` with 323 MB, 15,000 overwrites and 1,000 past gets a second, and kills of nodes and the sequencer | No failure or violation in 632,100 checks |
| Parallel ranges stay within `--memory-limit` | That load without faults, for 60 s | The peak resident size was 733 MiB of 1 GiB, and 608 of 640 MiB. Before the ranges, it was 633 of 640 MiB |
| A busy node refuses misses in history first | `history/burst.toml` at multiple 0.4, on one thread a node | Only past gets failed, 50% of them. **The latency limits were missed**: the p99 of gets was 88 ms against 5, and of writes 315 ms against 250. The build and the machine's load may explain that |

From reading, a deferred disk submission cannot wait forever: its thread submits before it waits for events, and after 0.2 ms of other tasks. No read took over 5 s.
The progress line of `rebuild-index` counts skipped txids, as in "239 of 255750736646406 txids".

No changed test is looser. The lag that `state_runs.rs` expects moved with its formula, and the test of the write rates became stricter.

Not tested: six concurrent ranges of a large state under a small memory limit, whose buffers are bounded by count and not by the margin; a full bucket; a follower during a partial base; sums; and reads aimed at
a partial base's txid, which were only sampled among all txids. The test did not count the files that two bases shared.
