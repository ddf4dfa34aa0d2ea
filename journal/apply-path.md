# The serial path of a commit

**Superseded in part:** the segments, decoding once and the table write buffer [were deleted](index-packages.md#deleted-mechanisms), and the sorted writes were
[measured alone](sorted-writes.md). Apply is now [a pipeline](metadata-time.md#changes).

## Problem

A group with 100 million objects reached 58,000 commits/s, against a goal of 100,000. Apply is serial and took 16 µs for each commit. The goal needs
less than 10 µs of it, and less than 80 µs of CPU in all on a member with 8 cores.

The roofline is memory latency. A commit inserts three rows into a skiplist of 64 MiB and touches six more tables that exceed the processor's caches.
On these virtual machines each such access showed as 0.3 to 1 µs in a profile.

The load is `metabench run --lookups 0 --commits=-1`: 80% new keys, 10% overwrites and 10% deletes, with 4,096 commits in flight unless stated.

## Alternating runs

Three members with 8 cores each and 4 million objects, on one otherwise idle guest of 32 cores, without huge pages. Each run is 4 s, from 2.5 s after a start.
The guest's CPUs waited for the host for 3 to 8 s in the runs of the first row, and for 19 to 72 s in each round of all other rows. Each row includes those above it.

| Change | Commits/s | CPU of a member for each, µs |
|---|--:|--:|
| Before | 28,588; 34,759; 27,815 | 78; 65; 74 |
| Sorted writes without an indexed batch; cached rows looked up in parallel | 37,153; 42,472; 34,999 | 49; 44; 49 |
| The blob filter filled after a start | 48,695; 53,742; 45,930 | 38; 36; 39 |
| Segments of 32 KiB, committed while the next commands run | 47,254; 47,988; 53,812 | 40; 39; 36 |
| A prefetched proposal decoded once | 49,383; 48,479; 58,820 | 38; 38; 33 |
| No digest rows at all, as an upper bound | 50,675; 51,278; 60,514 | 34; 35; 31 |

The second row also has the stored key filter, which saves a scan during the run, so it overstates the gain of sorting. The third row only matters
for the first generation after a start, up to 112 s. Decoding once is within the noise here. It stays because proposals are now prefetched while they
are replicated, which would otherwise decode each one a third time.

## Further approaches

These ran with 1 million objects on a machine that other builds were loading, so only the CPU times and the large differences mean anything.

| Approach | Without | With | Kept |
|---|---|---|---|
| A digest row once in a generation (`storage_digests.go`) | 56; 51; 58 µs of CPU | 44; 45; 45 | Yes |
| Segments that grow while Pebble is busy | 45,277; 61,238 a second | 48,249; 67,907 | Yes |
| The same with 16,384 in flight | 76,862; 73,352 | 53,086 (on a saturated machine); 84,766 | |
| Each table's rows inserted by its own goroutine, behind a redo row with all of them | 58,853; 62,965 a second at 42 and 44 µs | 90,525; 76,378 at 51 and 54 µs | No |
| The same with 16,384 in flight | 93,255; 73,008 at 40 and 50 µs | 73,578; 60,357 at 46 and 53 µs | |
| Loading the memory of 64 commands in one loop before they run | 5.5 to 6.7 µs for the commands | 6.0 to 8.8 | No |
| Table files written in pieces of 64 KiB, not 4 KiB. System time to flush and compact 100 MB five times | 2.5; 2.0; 1.9 s | 1.5; 1.1; 1.5 | Yes |

**Overlap gains less than expected.** The guess was that two stages of 6 µs would take 6 µs. But sorting is what makes an insertion cheap: a commit's rows cost
3.3 µs in a segment of 8,000 commits, 6 µs in one of 1,850, and 8.5 to 10 µs in one of 450. Segments of a fixed size therefore lost nearly all that they gained. A segment now
ends only when Pebble is idle. On a guest whose scheduler keeps threads on few cores, the committing goroutine also started 4 ms late.

**Parallel insertion** was a prototype without recovery. It shortens the serial path most, but costs a fifth more CPU and writes every row to the memtable twice.
At 100 million objects CPU is the nearer limit.

**The digest.** A log of digests with a later write-back needs digests in memory for each view, and a checksum that ignores the rows. Folding a generation's blobs in
at its end would write 65,536 rows in one transaction. With the generation in each row, the rows stay deterministic and the writes are spread.

## At 100 million objects

Five members with 8 vCPUs and a machine each, `--memory 4GiB`, huge pages, 10 s after a restart. These runs precede the last two changes, the digest and the table writes.

| In flight | Segments | Commits/s |
|--:|---|--:|
| 4,096 | Yes | 57,716; 57,827 |
| 16,384 | No | 58,299; 60,014 |
| 16,384 | Yes | About 65,000, estimated from the members' counters in one run |

So the gains on a small index did not carry over. The leader's profile in the last run has 87 µs of CPU for each commit, which at 100,000 would be 8.7 of its 8 cores:

| Work | µs for each commit |
|---|--:|
| Reading the rows that overwrites and deletes replace, with 11,000 disk reads a second | 33 |
| Flushes and compactions, of which 8 in `write` | 23 |
| Inserting into the memtable, with sorting | 7 |
| Running the commands and the rest of the apply loop | 8 |
| Garbage collection | 5 |
| Decoding, twice | 5 |
| Raft, RPC and the scheduler | 6 |

Apply took 16 µs of wall time for each commit, of which its goroutine ran for 9. In the rest it waited for the insertion, for reads that had not been prefetched yet, or for a core.

With the digest and the table writes changed, on the same group grown to about 130 million objects, without huge pages and during a rebuild of the key filter, in intervals of 6 s:

| In flight | Commits/s | p99, ms |
|--:|--:|--:|
| 4,096 | 66,861; 72,477; 70,336 | 110 to 125 |
| 16,384 | 83,952; 78,885; 83,548 | 279 to 348 |

The leader used 5.2 cores, and its apply loop was busy for 92% of the time. Three followers applied only 50,000 to 65,000 a second and fell behind, so the whole group
does not sustain these rates. The goal of 100,000 is missed. No profile was taken of this build.

## With table reads

With [table reads](table-reads.md), one decoding of each batch and [backpressure](follower-backpressure.md), five members with `--memory 8GiB` sustained 81,000 to 88,000 commits/s for 40 s. One interval of another run reached 107,000.
The apply loop was busy all the time, on members that used 3.5 to 4 of their 8 cores. Its 11 µs for each commit were 4.7 for the commands, 4 for sorting and inserting the rows, and 2 for finding the prefetched rows and the rest.
Nearly all of that is waiting for memory. At a tenth of the memory, reads and compactions raise a member's CPU time to 70 to 80 µs for each commit, so 100,000 would take all of its cores.

| Approach | Commits/s without | With |
|---|--:|--:|
| In a large transaction, the caches are searched and updated, and the tables sorted, by other goroutines. One member, alternating | 137,000; 104,000; 122,000 | 146,000; 122,000; 109,000 |
| The same without the sorting, on five members. Two intervals of one run | 82,000; 107,000 | 86,000; 94,000 |
| Also memtables of 256 MiB, and table writes of 256 KiB | | 77,000; 87,000 |
| Also no compression above the last level, transactions of 8 MiB and 8 MiB of log in flight | | 55,000; 77,000 |

None was kept, nor was its code. A sole member exceeds the goal, but a group runs at the pace of its leader and of its slowest needed follower.
