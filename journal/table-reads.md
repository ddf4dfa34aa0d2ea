# Reading rows straight from the table files

## Problem

With a tenth of the index in memory, the lookup p99 was 20 to 47 ms against a goal of 20, and three members could not serve twice the peak.
A profile of a follower had 2.0 of its 4.7 cores in point reads. Each took about 115 µs: 45 in `pread`, and 70 in Pebble, which opens an iterator in every level and
passes every block through its cache. Those blocks were 62% of all allocations. A data block is almost never read twice, because hot rows stay in the row cache.
While a key filter was being rebuilt, data blocks also evicted index blocks, which then took 18% of the time in `pread`.

Five members on virtual machines with 8 AMD EPYC vCPUs held 100 to 125 million objects, with `--memory 1200MiB` in a cgroup of 1.45 GB. Two generators sent 120,000 lookups/s and
16,000 commits/s. Four machines were replaced between runs, because their hosts took a vCPU or more, or because their links were slow: one generator had a lookup p99 of 16 ms at 1,000 lookups/s, where the other had 5.

## Decision

Package `tableread` (acfb403) keeps each table's Bloom filter and its block positions in memory, and reads one block into a reused buffer. It uses Pebble's exported decoders and checks the
block's checksum. A key that a memtable may hold, and every error, go to Pebble. The tables' metadata is loaded before a member serves, so only the row cache starts cold.

| One run each, on the same machines | Through Pebble | From the table files |
|---|--:|--:|
| A follower's cores in point reads, without `pread` | 1.25 | 0.42 |
| Garbage collections a second on the followers | 1.5 to 2.2 | 0.5 to 1.0 |
| Lookup p99 of the generator with the better link, in three intervals, ms | 20; 19; 18 | 12; 13; 13 |
| The same in the first 10 s after a cold start of the group | 92 | 16 |
| Lookups/s in a closed loop, beside 16,000 commits/s | 308,000 | 335,000 |
| Commits/s in a closed loop | 44,000 to 54,000 | 60,000 to 61,000 |

The second column's build also decodes each batch only once, which saved another 0.1 cores. The metadata took 89 MB at 121 million objects.

Small objects through S3 are unaffected. With this change, [backpressure](follower-backpressure.md) and [the smaller window](catch-up-window.md), a closed loop on 16 cores reached 127,939, 132,025, 133,551 and 132,396 requests/s.
Alternating runs without them reached 105,085, 135,712, 132,426 and 135,068.

## Rejected

Three members served the whole load in these alternating runs. The figures are the p99 in ms of two intervals in each run.

| Variant | Lookups | Commits | Leader's cores |
|---|--:|--:|--:|
| As kept | 14, 18; 17, 14; 14, 15 | 31, 37; 48, 35; 40, 39 | 4.8; 4.4; 4.5 |
| Compactions read ahead 256 KiB instead of the device's 16 MiB | 14, 14; 19, 16; 13, 14 | 29, 31; 54, 45; 38, 38 | 4.6; 4.7; 4.9 |
| Also direct I/O for the lookups, and table writes of 256 KiB | 13, 15; 13, 13 | 26, 28; 36, 35 | 3.9; 4.0 |

The third run of the last row is void, because the host took 1.3 of the leader's vCPUs. Direct I/O saves about a tenth of the CPU time. But it gives up the page cache on a machine that has room
for the index, so it would need a rule for when to use it, and the goals are met without it. Its code was not kept.
Memtables of 12 MiB, eight reads for each worker instead of four, and hedges without a budget had one run each and no clear gain.

## A wrong guess: blob rows

After one restart, two members collected garbage 14 to 29 times a second for 110 s, and commits took over a second. That is one write generation, and a burst had saturated the blob filter just before.
So the guess was that checks of blob rows overflowed the block cache. Reading those from the table files too (67aa641, reverted by 3e812ef) changed nothing: 75,000 and 63,000 commits/s against 76,000 and 78,000.

The collector's log then showed few allocations, but 210 MB more live heap. Pebble drops flushed memtables by reslicing its queue, so those of a long replay stay reachable until the array is replaced, about eight
flushes later. That start had replayed the log of an experiment with larger memtables. A member now opens the database a second time after a replay (9079303). In the regression test, the live heap was 64 MB without that, for a cache of 32 MiB.

## What remains

Single seconds exceed the limits, and so do most intervals while two of five members are away. In traces of three members under the whole load, the apply loop and the log's writer were descheduled or in a system call for 10 to 25 ms a few times a second.
With `--memory 2GiB`, marking took 25 to 39 ms every 4 s. The hosts took up to 1.5 vCPUs from a member for minutes.

A follower now uses 3.5 cores: 1.06 in point reads, of which 0.67 in `pread`, 0.8 in flushes and compactions, 0.5 in the apply loop and 0.05 in garbage collection.

One cold start of the whole group came directly after 4 million commits at the ceiling. Its first 20 s had a p99 of 0.4 to 0.9 s, and the next 10 s a commit p99 of 340 ms. The saturated blob filter is the suspected cause.

A later attempt did not reproduce that: 3 million objects, a burst of 0.9 million commits, a restart of all members, and then 8,000 lookups/s with a p99 of 12 to 15 ms.
A deep level 0 is not the cause by itself. With 16 overlapping tables, a cold lookup read 1.2 blocks (`TestColdLookupsAfterABurstReadFewBlocks`).
