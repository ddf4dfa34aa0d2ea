# The size of the index and of its memory

## Problem

The manual gave 170 bytes for each object, measured on unsealed objects with short keys and two constant headers. A sealed photo with a key of 119 bytes and nine headers,
three of which vary, took 294 bytes in release 0.4.0. Forty billion of those are 12 TB on each member, and 520 GB of memory at the measured ratio.
The goals were a third fewer bytes, at most 6 bytes of memory for each object, and one disk read for a cold lookup, without a change of the cryptography.

## Bytes

Each figure is the size of a table file with 40,000 rows of `test/metabench`, for each row. The blob row adds 26 bytes in every variant, because it has nothing to compress.
The times are those of the table writer on a busy machine.

| Row of the object | Blocks of 4 KiB | 16 KiB | 32 KiB | µs to write a row at 16 KiB |
|---|--:|--:|--:|--:|
| MinLZ, as in release 0.4.0 | 265 | 227 | 221 | 1.9 |
| zstd, level 1 | 230 | 187 | 180 | 5.4 |
| zstd, level 3 | 224 | 185 | 178 | 8.4 |
| A prototype that packs the headers, with MinLZ | 217 | 187 | 182 | 1.3 |
| The prototype also packs the keys | 187 | 159 | 154 | 1.0 |
| The same with zstd, level 3 | 180 | 148 | 142 | 6.0 |
| Package `textpack`, with MinLZ | 196 | 165 | 160 | 1.5 |
| **The same with MinLZ's balanced level** | 193 | **161** | 156 | 2.1 |

The first guess was zstd, which is one line. It misses the goal, and a row is rewritten about ten times on its way through the last level. Without cgo, Pebble also builds a new
zstd decoder for every block that it reads. Its entropy coder has one table for a block, in which hexadecimal digits are mixed with random bytes, so a digit costs well over four bits.
Packing those digits directly is both smaller and faster. The prototype was smaller than the real code because it dropped separators and could not be decoded.

With the blob row and the Bloom filters, a photo takes 189 bytes instead of 294. The gain depends on the text. The plain object, with a key of 55 bytes that ends in a UUID, falls from 162 to 137 bytes,
since 105 of them are random: the MD5, two checksums, the salt, and the blob's ID in two rows. Deriving the salt from the ID would save 16, but changes the cryptography.

### Where to pack

| Option | Verdict |
|---|---|
| A new manifest encoding in `apply` | The packer's choices would be part of the replicated state for ever, and it would run in the serial loop |
| An order-preserving encoding of the keys | Every row would have to move, and such an encoding needs escapes that cost most of the gain |
| Values below `rows.Source`, and keys in a Pebble key schema | Chosen. Commands and checksums see the same bytes as before, and large transactions pack in parallel |

Old keys are packed when compactions rewrite them. Old manifests stay as they are until they are written again, since Pebble has no hook for values. They still gain from the larger blocks.

Pebble fixes the name of the key schema when it opens a database, and the format is raised while it is open. The packed layout therefore shares the default schema's name, and a block says which it has.
Release 0.4.0 would panic on such a block while it checks the chain of batches, before it has read the format. No table file crosses the bounds of the packed tables, so it reaches its own error message.

## Memory

Release 0.4.0 kept a Bloom filter of all keys, at 1.6 bytes for each. It was stored in chunks with a log, and rebuilt by a scan after each quarter of growth, which took twice the memory and would take 56 hours at the target.
It had been chosen when a read through Pebble was the alternative. Since [table reads](table-reads.md), the filters of the upper levels are in memory anyway, and a filter for each table of the last level completes them.

| | Filter of all keys | A filter in each table |
|---|---|---|
| Test of a new key | One memory access | One in each level and each run of level 0, about 1 µs, outside the serial loop |
| Memory for each key | 1.6 bytes, and 3.2 during a rebuild | 1 byte |
| Rebuild | A scan of all keys | None: compactions write the filters |
| Hashes of deleted keys | Until the next rebuild | Until the row is erased |
| Code | 430 lines | 30 |

A start deletes the stored filter, which release 0.4.0 would otherwise load from a checkpoint although it lacks the newer keys. Until a table of that release is rewritten, each new key in its range costs one read.

The positions of the blocks are the other part. With long keys and blocks of 4 KiB they would take about 7 bytes for each object. Blocks of 16 KiB and packed separators bring that to 0.9.
Blocks of 32 KiB would halve it again and save 3% of the disk, but double the work of every cold lookup.

## Commits

The ceiling was 64,000 to 70,000 commits/s with these objects, and is 80,000 to 83,000. The goal of 120,000 is missed. The figures of this section are from `Apply` alone on a busy machine,
with 8 million objects, one run each.

| Change | Before | After |
|---|--:|--:|
| Level 0 is compacted after four flushes instead of two, into a base level of three memtables instead of eight. Bytes that compactions write for each commit | 1,620 | 950 |
| The same after six flushes into two memtables. Level 0 grew to 25 runs, so it was not kept | | 800 |
| A bound in memory for each row of hidden dates. µs of the serial loop in their reads, with every second affected | 7.3 | 1.6 |

Pebble counts each run of level 0 twice, so the threshold of 4 had meant two flushes. One delete of an object in the second of its upload made every write of that second search all levels for a hidden date.
Large transactions also look up, sort and pack their rows in parallel, which was not measured by itself. With batches of four, a commit took 29 to 30 µs of CPU time after the packing and the new filters,
against 25 to 32 before.

At the ceiling with 200 million objects, the leader's apply goroutine was busy for 88% of the time, at 14 µs for each commit: 5 for the commands, 4 for the memtable and its preparation,
2.4 for finding the replaced rows, and 2.6 for encoding and sealing the recovery log's frames, which run on that goroutine. The profile of the commands is flat, and mostly cache misses.
Moving the frames away would give about a fifth. The rest needs the memtable's insertion to overlap the next transaction, which [gained little before](apply-path.md#further-approaches).

## Deleting ten million keys

After 3 million deletes at 70,000 a second, a listing across them took 0.5 to 1.2 s for five seconds. The manual compactions that removed the tombstones flush the memtable and empty level 0, so they rest four
times as long as they work, and fell behind.

A member now covers each large gap between live rows with a range deletion. [That was rejected before](listing-gaps.md) because a range deletion skips nothing in its own level. But a flush drops the tombstones under it,
so only those of one memtable remain. After 10 million deletes the same listing took 5 to 9 ms. Deletes that leave live keys among the tombstones still rely on the compactions.
Table reads had to learn range deletions, and that a table's largest key can be exclusive.

## Wrong guesses about the benchmark

The first runs blamed the index for work that the loader had caused. Pebble had put the loaded blob tables above the last level, because one small table spanned them, and compacted 5 GB during the measurement.
The recovery log also took the index for empty, and began to upload all of it. Three members and three data nodes on one virtual disk were limited by that disk: they wrote 680 MB/s at 62,000 commits/s.

## What remains

At 200 million objects, three members on 23 cores held 300,000 lookups/s and 40,000 commits/s, but with a commit p99 of 0.5 to 0.8 s. A cold restart under that load did not catch up within 19 s.
The members used about 6 cores each, and the data nodes, which lack every blob, listed their partitions throughout. Saturated cores are the suspected cause. The block cache was also at its minimum, because the fixed
memory of a member is a third of 1.2 GB. Neither was separated from the other, and a longer run at half the rate, in which compactions were to reach the last level, was lost to a timeout of its own.
A lookup that misses the row cache took about 45 µs there, of which the search for the block, the read and the decompression each took about a fifth.
