# Where a metadata member's time goes

## Method

One member with 20 million objects of `test/metabench` and `--memory 2GiB` had four cores of a busy 32-core Intel virtual machine, and its directory on a `tmpfs`. The generator and three data nodes shared two more cores.
A temporary patch took a timestamp at each stage. "Typical" is the mean of the requests between the 45th and the 55th percentile. The CPU times are from profiles of 8 s.
A sole member has no round trip to its followers, so a group adds that to the third row.

## Before the changes

| Stage of a batch of commits, ms | 10,000 commits/s and 20,000 lookups/s: typical | Slowest 1% | At the ceiling of 53,000 commits/s: typical | Slowest 1% |
|---|--:|--:|--:|--:|
| Waiting for the previous write of the Raft log | 0.2 | 1.6 | 1.0 | 6.5 |
| Decoding, and writing the Raft log | 0.1 | 1.0 | 1.9 | 12.0 |
| Waiting for the apply goroutine | 0.2 | 1.4 | 11.2 | 9.2 |
| Apply | 0.5 | 3.5 | 24.0 | 54.6 |
| Waiting for the previous frame of the recovery log, and storing its own | 1.2 | 18.7 | 8.4 | 14.5 |

| Stage of a batch of lookups in the first of those runs, ms | Typical | Slowest 1% |
|---|--:|--:|
| The attempt from the row cache, on the connection's goroutine | 0.02 | 0.2 |
| Waiting for a core | 0.01 | 2.8 |
| Reading the table files | 0.20 | 2.0 |
| Encoding | 0.03 | 0.1 |

At the ceiling the apply goroutine is the serial bottleneck: the member used 2.9 of its 4 cores. The slowest batches there were in the largest transactions, whose every stage took three to six times as long as usual.
Below the ceiling, the slowest commits waited for the log nodes, which shared their cores with the generator, and the slowest lookups waited for a core.

| CPU time for each commit at a ceiling of 39,000 a second, µs | On the apply goroutine | Elsewhere |
|---|--:|--:|
| Decoding | | 5.6 |
| Reading the replaced rows, of which a fifth exist | 2.1 | 9.4 |
| Running the commands | 6.0 | |
| Sorting and packing the rows, and the row cache | 2.0 | 1.0 |
| Inserting into the memtable | 5.1 | |
| Sealing and encoding the recovery log's frames | 1.8 | |
| Flushes and compactions | | 10.4 |
| The Raft log, the transport and the recovery log's segments | | 8.5 |
| Garbage collection | | 3.7 |
| Listings of the benchmark's data nodes, which lack every blob | | 7.4 |
| All, with what is not listed | 17.2 | 49 |

| CPU time for each lookup, of which a third read a table, µs | |
|---|--:|
| Reading a table: decompression 4.3, finding the block 2.7, `pread` 2.5, finding the row 2.2, growing the stack 1.0 | 15 |
| Decoding the manifest, and encoding it again | 5 |
| The row cache | 2 |
| CBOR and the transport | 7 |

**The limit.** With perfect parallelism, 8 such cores would reach 120,000 commits/s at 66 µs each. The serial 17 µs allow 58,000. The commands alone, which must stay in order, would allow 165,000.
In a group of five, a follower has 40,000 commits and 75,000 lookups a second, which is 4.5 of its 8 cores at these costs.

## Changes

The shares of profiles come from single runs with different loads and sizes, so they show only the direction.

| Change | Why | Its own gain |
|---|---|---|
| [A pipeline of three stages](../internal/meta/index/transaction.go): the commands, the insertion into the memtable, and the callbacks with the next frame | One goroutine did all three | Not timed alone. With the next four rows, see the first comparison below. On four cores it gained nothing: 61,000 commits/s against 66,000, in one run each |
| A transaction takes the prefetched rows, unless the filter of recent keys may have their keys | It looked each row up again. A prefetch that its transaction had overtaken also read every key through Pebble, which was most frequent when cores were short | Not timed alone |
| A handler grows its stack at its start | The runtime doubled the stack twice during a lookup | Copying stacks was 7% of a profile with 64 clients, and is below 1.5% |
| One string for all headers of a manifest, and encoding into the message's buffer | Allocations | Decoding fell from 3.3% of a profile to 2.2% |
| The first eight bytes of every eighth separator | The search for a block loaded and unpacked eleven separators | With a head for each block, the search fell from 18% of a table read to 7%. The sparser heads were not profiled |
| Segments and frames are encoded into a buffer of their size | Appending copied a segment about five times | 2 KB less garbage for each commit on the leader, by calculation |
| Old entries of the Raft log are read without its mutex | Quorum reads and appends waited for each page of a segment | Quorum reads had a quarter of all waits for mutexes there |
| The signed changes of late commands are read in parallel | A backlog makes every command late, and each then made four serial reads. They took a fifth of the apply goroutine in an overloaded fleet | Not measured: see the last section |
| Many gateways share 4,000 batches of commits a second instead of 2,000 | With 64 gateways, a commit waited up to 32 ms of its limit of 50 | With 64 clients, 40,000 commits/s and 60,000 lookups/s, the median was 19 to 26 ms, against 34 to 880 without any of these changes |
| Each batch deletes the absent key before the chain's links | A flush put the links into a table of their own, which overlapped only its neighbours. Pebble saw a depth of two, and let the runs pile up | 6 runs instead of 25 after 22 s of commits, and 2.0 cores instead of 2.3, in one run each |

[Overlap had gained little before](apply-path.md#further-approaches), because it divided one transaction, and smaller batches cost more to insert. The pipeline keeps whole transactions.
The next one reads through the writes of those that are not stored yet, which is what it would see if they were one transaction.

**A regression on the way.** The heads were first stored for every block, which was estimated at 0.1 bytes for each object and took 0.2. At 200 million objects and `--memory 1200MB`, the metadata then exceeded its budget by calculation,
so that some tables of the last level stayed closed. That build had a commit p99 of up to 2.2 s, against 1.3 s before any change.

## Alternating runs

Three members and three data nodes shared 24 cores of an idle virtual machine with 32 AMD EPYC cores, on a `tmpfs`. The generator had the other eight. Each cell has three runs, and no request failed.
The load is 300,000 lookups/s and 40,000 commits/s from four clients.

| 20 million objects, `--memory 2GiB`, with the first five changes | Before | After |
|---|--:|--:|
| Commits/s alone, 4,096 in flight | 70,923; 79,051; 76,365 | 102,899; 105,425; 102,386 |
| Commit p99 under the load, ms | 90; 32; 33 | 30; 24; 31 |
| Lookup p99, ms | 31; 11; 17 | 24; 10; 14 |
| Cores of a follower | 4.8 to 5.4 | 4.5 to 4.7 |

The next table's "after" has every change, and also [the faster CBOR codec](../internal/base/codec/layout.go). Each run starts the group, applies the load for 15 s, kills all members, and applies it again. The restarted group answered after 4 s.

| 200 million objects, `--memory 1200MB`. p99 in ms | Before, first start | After | Before, restart | After |
|---|--:|--:|--:|--:|
| Commits, seconds 0 to 5 | 256; 162; 72 | 63; 100; 81 | 766; 458; 427 | 86; 56; 95 |
| Seconds 5 to 10 | 1,293; 1,150; 607 | 47; 638; 121 | 962; 745; 1,371 | 1,065; 727; 965 |
| Seconds 10 to 15 | 1,128; 170; 62 | 32; 30; 44 | 99; 83; 138 | 30; 38; 28 |
| Lookups, seconds 0 to 5 | 125; 105; 67 | 98; 155; 58 | 91; 84; 134 | 106; 47; 90 |
| Seconds 5 to 10 | 108; 56; 29 | 12; 18; 15 | 33; 63; 57 | 45; 22; 21 |
| Seconds 10 to 15 | 50; 37; 19 | 18; 12; 18 | 71; 19; 25 | 12; 13; 12 |
| Cores of a member | 5.9; 5.9; 5.9 | 5.3; 5.5; 5.6 | 5.7; 5.7; 5.8 | 5.2; 5.3; 5.3 |

Commits alone, with 12,288 in flight, then reached 76,564, 88,393 and 84,931 a second, against 52,731, 57,765 and 51,585.

## What remains

- **120,000 commits/s is missed.** At the ceiling the leader uses 5.1 cores of 8. Which stage limits it on that machine was not measured. The commands are the longest serial stage, and consist mostly of cache misses.
- **Commits fall behind by up to a second between the 5th and the 10th second** of the load at 200 million objects, while most lookups do not. The cause is unknown, and so is whether it recurs.
  No leader changed, and no member logged a stall. A sole member with 60 million objects at 25,000 commits/s did not show it.
- **The steady state of compactions is unmeasured.** A sole member with 20 million objects and `--memory 1200MB` first rewrote tables of the last level after about 3.5 million commits. In that phase compactions took 23% of its CPU time, and its peak memory was 1,043 MiB.
  The latencies of that run are void, because other programs took its cores.
- **The benchmark differs from a gateway's load in two ways.** The metadata client replaces the `Attempt` of its commands, which name no signed request, so they write no signed change and none is late. That saves one of a PUT's three rows.
  And its data nodes list their partitions throughout, which causes two fifths of a member's garbage at 100 million objects.
- **A lookup that reads a table** spends half of that time in `pread` and in decompressing 16 KiB. Smaller blocks would [cost space and memory](index-size.md).
