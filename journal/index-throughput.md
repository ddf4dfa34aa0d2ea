# Commits and lookups in the index

## Problem

The group has to sustain 16,000 commits/s with 120,000 lookups/s. The goals were 100,000 and 500,000, and twice etcd. In a profile of the main
job, each member spent about 130 µs on a PUT, 45% of it seeking in memtables. The first benchmark, with 10 million objects and all processes
on 12 busy cores, reached only 12,500 commits/s and 88,000 lookups/s, and three quarters of the CPU time was in Pebble's point lookups.

All other figures are from 8-core virtual machines, one for each member, in closed loops of 8 to 14 s, one figure for each run. The index
started at 1 million objects unless stated, and grew by several million during the series, so later runs of one build are slower.
Each variant is a one-line patch of the named constant or call.

## What each mechanism gains by itself

| Mechanism | Variant without it | Without | With |
|---|---|--:|--:|
| Batching commits in the client | `maxBatchWeight` 1, 512 in flight; the leader still groups appends | 36,200; 33,600 | 56,200; 48,600 |
| Batching lookups | one for each call, 512 calls in flight, against 128 and 64 | 51,700; 42,200 | 642,000; 707,000 |
| Pipelining in one client | `maxBatchesInFlight` 1 | 22,000; 21,100 | 54,600; 52,900 |
| Pipelining in Raft | `maxInflightMessages` 1 | 47,400; 41,100 | 47,100; 40,700 |
| Parallel prefetch in Apply | `maxPrefetchWorkers` 1 | 23,200; 30,400 | 47,100; 40,700 |
| Prefetch of waiting entries (5 voters, 10 million) | `Prefetch` nil | 48,200; 49,100 | 65,300; 66,400; 64,900 |
| Follower reads | every read sent to the leader | 648,000; 542,000; 866,000 | 1,153,000; 1,044,000; 1,065,000 |
| Row cache, lookups with 64 calls in flight | one set | 397,000; 394,000 | 581,000 |

Pipelining in Raft gains nothing at the ceiling, where apply is the limit. Two planned runs are missing, because the benchmark started before the
restarted group had a majority. In the one whose logs were read, three of five members needed 12 to 16 s to close and reopen Pebble after a write burst.
The gain of prefetching from a cold disk was not measured.

## CPU for one PUT

`BenchmarkApply` with batches of 4, compactions included:

| Build | Apply time | CPU time |
|---|--:|--:|
| With the row cache; reads the blob row and the session, and writes three session rows | 34.0; 34.3; 37.0 µs | 40.1; 40.5; 43.5 µs |
| Bloom filter of new blobs, sessions in memory with one row a batch, no workers for small batches | 25.6; 23.3; 25.6 µs | 30.9; 28.0; 31.1 µs |
| The same with 16 MiB memtables, not 64 MiB | 22.9; 22.8 µs | 32.4; 32.1 µs |
| The same with 4 MiB memtables | 19.6; 19.6 µs | 36.2; 35.9 µs |

The three changes of the second row were only measured together. The guess that small memtables save CPU was wrong: seeks get shorter, and
compactions cost more than that saves. They stay at 64 MiB. Huge pages for the memtables (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) gained 8% in one
run on a loaded machine, and were not pursued.

## What was missed

- **100,000 commits/s.** The ceiling is about 60,000. Apply is serial, and inserting three rows for each object into the memtable (manifest, blob,
  digest) takes about 8 µs of it. Keeping the digests in a journal would remove one row. Inserting in parallel would lose the atomic applied index.
  [Both were tried later](apply-path.md).
- **Twice etcd's writes** holds only against single puts. Against transactions of 128 the ratio is 1.0 to 1.5, and etcd loaded its first
  200,000 keys, in order, at 63,000 and 77,000 a second. etcd does no read before a write and keeps every key in memory.
- **500,000 lookups/s** holds up to 10 million objects. At 100 million a lookup that misses the row cache costs tens of microseconds in Pebble,
  spread over the block cache, opening a table in each level, and the read itself, and the ceiling is 270,000.
- **A cold start at full load.** With empty caches, 100 million objects and the full load from the first second, the group fell behind. The
  ten-minute run printed only totals, so it does not show whether its 22 s backlog was all at the start. A second run of 80 s with a series
  had its backlog in the first 40 s and none later. A repeat with all members on one machine, 1 GiB caches and a load average of 80 never
  caught up: it managed 7,000 to 12,400 commits/s and was stopped 62 s behind. Two thirds of a member's CPU were Pebble seeks after row cache misses.
  With 4 GiB caches on 16 quieter cores, the backlog was gone after a minute, and 19 of the next 20 half-minutes held the rates.
- **Memory is three times `--cache-size`** with cgo: 3.0 GiB after two minutes and after nine, of which the Go heap was 0.5 GiB. The likely cause is
  fragmentation in the C allocator. A build without cgo used 2.4 GiB in a short run and was as fast.
