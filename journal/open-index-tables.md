# Keeping every table of a large index open

## Problem

The index kept at most 16,384 table files open, which covers 550 GB. An index of 8 billion objects has about 36,000 tables of objects alone.
No test disk holds that, so the limit was found by calculating the sizing page.

## Measurement

An index of 4 million objects was written in 1,000 small tables, and read with uniform lookups from the page cache. The test program was not kept. The variants alternated.

| Tables that may be open | File reads for each lookup | CPU for each lookup, µs |
|---|--:|--:|
| 45%, as at 8 billion objects | 3.06; 3.06; 3.06 | 84; 74; 83 |
| All | 0.80; 0.80; 0.80 | 31; 23; 25 |

## Decision

The index may use three quarters of the process's limit on open files. Since [table reads](table-reads.md), lookups have half of the limit and Pebble a quarter. Larger tables were rejected on paper: each lookup that misses a Bloom filter in the
cache reads the whole filter, and an existing index keeps its small tables for months.

The same calculation removed the limit of 32 GiB on the log that a leader keeps for a new member. That is four hours of 8,000 writes a second, which the copy of
1.4 TB could outlast. The limit of a tenth of the disk remains.
