# Cold starts of a large index

The entry [An index that exceeds memory](index-beyond-memory.md) states the problem and the method.
[Table reads](table-reads.md) supersede its latencies.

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
[Huge pages](huge-pages-and-the-heap-limit.md) later caused the same growth. Five minutes of another rebuild did not show it.

### The tail

At 2,000 lookups/s and 500 commits/s the p99 is already 12 and 19 ms, from the tunnels between the machines. One member alone, without that network, serves 8,000 commits/s at a p99 of 8 ms.

| Variant, each added to those kept | Lookup p99 | Commit p50 | Commit p99 | Kept |
|---|--:|--:|--:|---|
| Start | 28; 26 | 36; 43 | 103; 121 | |
| Huge pages for the heap | 24; 23 | 35; 40 | 97; 114 | No: within the noise, and an idle member grows. The next three rows had them. [A later comparison](cpu-behind-the-gateway.md) reverses this verdict |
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
