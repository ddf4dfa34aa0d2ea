# An index that exceeds memory

The key filter was [replaced](index-size.md#memory) in release 0.5.0.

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

The sections up to "Ceilings" describe the first version. [A later entry](index-cold-starts.md) replaces several of its decisions.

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

## Related entries

- [Cold starts of a large index](index-cold-starts.md)

## Growth on one member

One member with 8 cores, `--memory 2GiB` and 2.9 GB including the page cache served 12,000 lookups/s and 8,000 commits/s for two minutes, with the generator on the same machine.
The largest index fills 80% of its disk's free space.

| Objects | Index | Lookup p99 | Commit p99 | Disk reads a second | Reads for a uniform lookup | Disk writes | Process | Ready after a kill |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 10 million | 1.4 GB | 3 ms | 5 ms | 2,000 | 0.72 | 14 MB/s | 1.8 GB | 6.6 s |
| 40 million | 5.7 GB | 8 ms | 16 ms | 6,300 | 0.91 | 14 MB/s | 1.8 GB | 6.9 s |
| 140 million | 20 GB | 4 ms | 9 ms | 7,500 | 0.97 | 14 MB/s | 1.8 GB | 9.1 s |

The host took 0.5 cores from the second run. Each start includes the 3 s for which a sole member waits for witnesses. The runs are too short for compactions to reach the last level:
after 30 million commits, members wrote 60 to 85 MB/s at 16,000 commits/s.

Beside that load, the lifecycle scan read 170,000 versions a second from the largest index. That is 3.3 hours for 2 billion versions, and 13 hours for 8 billion.
