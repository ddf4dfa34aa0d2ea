# An index that exceeds memory

**Superseded in part:** see [lookup shares](lookup-shares.md) for the exemption of the leader, [the snapshot transfer](snapshot-transfer.md), and
[the deleted mechanisms](index-packages.md#deleted-mechanisms).

## Problem

The planned index is five times a member's memory, and every earlier figure came from the page cache. The goals were 120,000 lookups/s with
16,000 commits/s for ten minutes, at a p99 of 20 and 50 ms, one disk read for a cold lookup and none for a new key.

All figures are from virtual machines with 8 AMD EPYC vCPUs, one for each member and one for the generator, with round trips of about 2 ms.
The index had 100 million objects (14.5 GB). A cgroup capped each member, page cache included, at 2.9 GB with `--cache-size 1GiB` (a fifth) or
at 1.45 GB with 512 MiB (a tenth). Lookups were 90% Zipf and 10% uniform. Builds had no cgo, like a release. Groups ran side by side on different
machines, whose speeds differ, so only the comparisons that are marked as alternating used the same ones.

The roofline is CPU, not the disk. A read takes 0.1 to 0.4 ms, but a lookup that reaches the disk costs about 110 µs of CPU, of which 45 are in
`pread` on a virtual disk. Three members with 14,000 such lookups a second each, and 2.3 cores for the commits, are near their limit.

Before this work, two of three members exceeded the cap of a fifth and were killed within 45 s.

The sections up to "Ceilings" describe the first version. "Cold starts, the collapse and the tail" replaces several of its decisions.

## What was tried

| Change | Without | With | Kept |
|---|---|---|---|
| The heap may grow by a quarter, not double. Commits only, alternating | 2.6 GB | 1.7 GB | Yes |
| Bloom filters in the last level. Three members from a cold start | 7,200 to 9,000 commits/s | 16,000 | Until the key filter is built |
| A filter of all keys in memory, with usage rows in memory. `BenchmarkApply`, batches of 4, alternating | 39.3; 37.6; 36.4 µs of CPU | 31.4; 30.0; 24.0 | Yes |
| The same builds through Raft, 16,000 commits/s on 10 million objects, alternating | 2.6; 2.8 cores | 2.3; 2.1; 2.3 | Yes |
| Twice as many processors as cores. Cold uniform lookups, alternating | 57,200; 51,100; 54,900 a second | 82,200; 63,100; 60,200 | Yes |
| One pool of 32 workers for all lookups. The same load, alternating | 67,200; 70,800; 60,800, with 109 to 140 threads | 82,200; 63,100; 60,200, with 80 to 100 | Yes |
| `WALBytesPerSync`. Commits only, slowest commit in 22 s, alternating | 122; 127 ms | 90; 83 ms | Yes |

Three changes were not measured by themselves: parallel reads within a batch, a row cache that takes no written rows and has a fifth of the
budget, and tables of at most 32 MiB. Transparent huge pages were on in the group of three below, without a comparison.

**The first guess was that the key filter could replace the filters of the last level.** It saves the seek in every level as well as the read. But its
scan manages a million keys a second on an idle member, and with a pause after each step it had not ended after four minutes under overload. Meanwhile
every new key cost a read, which sustained the overload. So the pause went, and the filters of the last level came back for the time of the scan,
at 2.5 bytes on disk for each object. They are used only if they fit into a sixth of the cache. Storing the key filter would end this dependence.

**Processors.** A trace showed 6.6 of 8 processors inside `pread`, with 40% of the cores idle or waiting: the runtime takes a processor from a
blocked system call about as late as the read ends.

**Workers.** At first each batch could start 32 workers. In six cold restarts in a row under an overload of uniform lookups, the rate fell from 38,900 to
6,100 a second, leadership moved repeatedly, and in the last two members were killed at their cap. Unbounded workers are the suspected cause, not a
proven one: on another group, neither that build nor the one with the pool showed the collapse in three restarts each.

## Ten minutes at 120,000 lookups/s and 16,000 commits/s

The ranges cover 19 intervals of 30 s after a first one. The key filters were built. No request failed. These runs precede the pool and `WALBytesPerSync`.

| Members, memory | Lookup p99 | Commit p99 | Disk reads a second on each member | Process memory |
|---|--:|--:|--:|--:|
| 5, a fifth | 24 to 57 ms | 57 to 219 ms | 10,500 to 14,100 | 1.8 GB |
| 5, a tenth | 23 to 50 ms | 48 to 107 ms | 10,800 to 16,900 | 1.0 GB |
| 3, a fifth | 30 to 1,307 ms | 87 to 449 ms | 16,000 to 22,600 in sampled minutes | 1.9 GB |

The five members together made 0.44 reads for each operation at a fifth, and 0.54 at a tenth, compactions included. If each overwrite and delete costs
every member one read, that leaves 0.36 and 0.48 for each lookup. Cold uniform lookups and new keys were not counted separately on these machines.

- **Spreading by key** saved few disk reads: three members made 56,000 a second through ReadIndex, and 54,000 to 59,000 with quorum reads. Under Zipf's
  law, tripling a cache adds only six points to its hit rate. The gain was in latency: through ReadIndex the group stayed 0.7 s behind, against a median of 10 to 15 ms.
- **A member killed and restarted cold** (5, a fifth) cost no error. In intervals of 10 s the lookup p99 was 29 to 55 ms, and the commit p99 126 to 282 ms.
- **A new member's snapshot** (5, a tenth) cost no error while it was being copied, at a lookup p99 of 26 to 81 ms. It had copied 13 GB after 230 s, when the run ended, so the install was not observed.
- **A cold start of the whole group** at full load held the rates from the first 10 s at a fifth, with a p99 of 40 ms for lookups and 250 ms for commits from then on.
  At a tenth the filters of the last level do not fit, and the group managed 9,000 commits/s while its scans ran.

## Ceilings

Three members without a cap, with `--cache-size 2GiB` and huge pages, on 100 million objects:

| Load | A second |
|---|--:|
| Lookups by Zipf's law, from three generators | 563,000; 597,000; 585,000 |
| The same with 10% uniform | 436,000; 413,000; 446,000 |
| Commits | 55,700; 59,100; 57,900 |

The commit ceiling did not move: on 10 million objects, alternating, it was 53,700 and 45,900 before, and 51,200, 45,200, 55,600, 56,100 and 42,600 after.
The reads that the filter saves were already parallel. The serial part takes 16 µs: 7 to insert three rows into the memtable, 2.3 to index them in the
batch, and 4.5 for the commands. Reaching 100,000 needs both an unindexed batch and no digest row, which could be derived from a stored digest of the
old generations and the blob rows of the new ones. Neither was built. Decoding a batch for the change table takes 3.6% of the CPU, outside the apply loop.

## Cold starts, the collapse and the tail

These runs had five members, and a tenth is `--memory 1200MiB` under the same cap. Hosts took 0 to 3.3 of a machine's 8 vCPUs, and that changed from minute to minute. Variants
ran one after the other on the same machines, once each, for 45 s from a restart. Only large differences count.

### Cold starts

Three scans or reads made a restarted group fall behind.

- **The key filter** is now stored, as chunks and a log of created keys in the index's own tables. Pebble's batch then makes it atomic with the keys, and a snapshot carries it.
  Rejected on paper: a side file, which a power loss leaves behind the index; the hashes alone, 16 GB at full size; and rescanning only new tables, since compactions renew them all.
  The filters of the last level went again. The scan that this saves took 105 to 130 s for 112 million keys on a nearly idle member.
- **The blob filter** covered nothing until the next generation. A serial scan in the background was the first fix, and was still running in a profile 12 s after a start: the group made
  9,000 to 13,000 commits/s for the whole run. Loading it in parallel before serving adds 2 to 6 s to a start, and gave 16,000 from the first interval.
- **Hedges.** A cold group hedged 49,000 rounds in 42 s, and its members answered 147,000 lookups a second for 125,000 sent. With one prompt hedge in 16 rounds it hedged 14,000.

### The collapse

The kill of the first version was not repeated as such. Three feedback loops were reproduced, and each would explain it, since that build had no heap limit.

| Loop | Reproduced as | Fix |
|---|---|---|
| Memtables and key filters reserve their memory from the block cache, down to nothing. Each lookup then reads whole Bloom filters | Reserving a second filter's 178 MB: 3.3 GB/s of allocations instead of 0.3, 17 collections a second, apply 99% busy. With 39 MB left, 1 GB/s | A filter takes at most a quarter and a memtable a twelfth, which leaves 12% during a rebuild |
| The live heap reaches the heap limit. Fragmentation takes a third as much as the cache | 40 collections a second and 4,000 commits/s at `--memory 512MiB`; 5 to 23 a second at 1 GiB | The default cache leaves 336 MiB and that third. 1.5 a second at 1200 MiB |
| A member that is behind applies 8 MiB in one transaction | Transactions of over a second and 200 MB more memory. A leader counts 1.5 s as a stall | 2 MiB |

A ten-minute run also met the first rebuild of a full filter. Every member evicted and allocated 195 MB in Apply at the same log index, and clients waited 1.5 s. A goroutine now does that,
and the worst second of a forced rebuild had a commit p99 of 121 ms. In the last four minutes of that run the members also grew by 130 MB, to 1.97 GB of 2.15, at a constant live heap.
That is not explained. Five minutes of another rebuild did not show it.

### The tail

At 2,000 lookups/s and 500 commits/s the p99 is already 12 and 19 ms, from the tunnels between the machines. One member alone, without that network, serves 8,000 commits/s at a p99 of 8 ms.

| Variant, each added to those kept | Lookup p99 | Commit p50 | Commit p99 | Kept |
|---|--:|--:|--:|---|
| Start | 28; 26 | 36; 43 | 103; 121 | |
| Huge pages for the heap | 24; 23 | 35; 40 | 97; 114 | No: within the noise, and an idle member grows. The next three rows had them |
| Prefetch when an entry is appended | 24; 23 | 22; 20 | 92; 73 | Yes |
| 24 readers in all, in order, with two reads each at least | 22; 17 | 28; 21 | 88; 91 | Yes. The first 15 s had a lookup p99 of 88, not 171 |
| No lookups for the leader | 18; 18 | 16; 16 | 43; 41 | Yes. The next minute, without it: 44; 27 and 128; 113 |
| 8 readers, on a group with two slow hosts | 93,000 lookups/s | 24 | 175 | No |
| Memtables of 16 MiB, on single members | | | | No: twice the disk writes, and no less CPU |

A row that was read once now enters the middle of its set. In a simulation of the cache, that lowers the misses from 37.7% to 33.8% in the tenth minute. It was not measured alone, nor
was cloning the iterator without a lock, for which readers had waited 4.7 s in a trace of 4 s.

The first guess was the rotation of the write-ahead log. A log of slow transactions showed instead that they recur with the collector, every 0.7 s: marking takes 30 to 60 ms, during which a
transaction takes 35 to 90 ms instead of 5. Half of the garbage is blocks, which Pebble allocates on the Go heap without cgo. A follower uses 4.6 of 8 vCPUs: 42% in
point reads (19% in `pread`), 15% in compactions, 9% in Apply and 7% in CBOR. The generator matters too: on one machine that lost a core to its host, the lookup p99 was 61 to 96 ms, and
20 to 50 from two machines. Not built: point reads that bypass the block cache, for which Pebble has no option.

| Ten minutes, two generators | Lookup p99 | Commit p99 | Failures |
|---|--:|--:|--:|
| A tenth, from 30 s after a cold start of the group | 20 to 50 ms, median 27 | 43 to 95 ms, median 52 | 0 |
| A fifth, without the interval of the rebuild | 21 to 43 ms | 27 to 92 ms, and below 50 after four minutes | 0 |

Spreading by key, at 45,000 lookups/s: 0.38 reads for each lookup and a p99 of 12 ms, against 0.44 and 21 ms through ReadIndex on one member.

Five members with the index in the page cache reached 742,000, 763,000 and 847,000 lookups/s, a tenth of them uniform, from five generators.

### Restarts and snapshots under the full load

No request failed in any of these. None stayed within 20 and 50 ms.

| Event, at a tenth | Lookup p99 | Commit p99 | Duration |
|---|--:|--:|---|
| The whole group starts cold, first 30 s | 91 to 108 ms | 55 to 66 ms | Ready after 6 s |
| The same, the next minute | 23 to 25 ms, worst second 53 | 45 to 52 ms, worst second 91 | |
| A follower is killed and starts cold | 28 to 49 ms, worst second 236 | 63 to 99 ms, worst second 147 | Ready 17 s after its start |
| The same while another follower is behind | Up to 2.3 s | Up to 250 ms | Three members cannot serve the load |
| A wiped follower copies 18 GB | 32 to 113 ms | 133 to 406 ms | Installed after 330 s |
| The minute of its install | 0.9 to 1.0 s | 0.7 to 0.9 s | Ready after 458 s, once the load had ended |
| A replaced follower of another group, before the leader was exempt | 25 to 266 ms | 59 to 231 ms | Installed after 352 s, and voting 80 s later |

With four members serving, the leader gets its share of the lookups back, and it also sends the snapshot. It then used 5 of 8 vCPUs and lost up to 0.8 to its host.
That explains the copy. The minute of the install was not profiled. The next things to try are a follower as the source, and a rate limit on the log that the new member receives.
A transfer asks for one chunk at a time, which held it to 54 MB/s.

One cold start at a fifth, seconds after a run at the commit ceiling and with a lifecycle scan, served only 70,000 lookups/s for 30 s and needed a minute to clear its backlog.
It sent 947,000 lookups through ReadIndex. Three followers had been behind when they were killed, which is the suspected cause.
