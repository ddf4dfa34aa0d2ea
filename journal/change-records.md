# Record the result of each change

## Problem

The index stored commands, and no results. Nine functions wrote versions, each with its own order of checks and writes, so a rule for all of them had no single place.
After every version of a bucket had been deleted by its ID, `undo` found no row, printed "0 keys" and exited with 0.

## One function

`changeVersion` checks, lets the command link its blobs, writes the version's rows and usage, and describes the change. Stored results include which of two errors a command got,
and a batch's budget counts every row that it reads. The refactoring therefore had to keep both orders. A seeded log of 1,200 batches for each of formats 1 to 4, with every command that changes
a version, gives the same results and checksums as release 0.4.0 (`TestLogsOfEarlierFormatsGiveTheRowsAndResultsOfTheirReleases`).

## What to store

`BenchmarkApply` put 600,000 new keys of 43 characters, 32 of them random. The figures are CPU time for each PUT in µs, including flushes and compactions: the median and range of five alternating runs
on three cores of a loaded machine.

| Record | Batches of 256 | Batches of 4 |
|---|--:|--:|
| Release 0.4.0 | 10.9 (9.8 to 12.7) | 17.7 (16.7 to 18.3) |
| `changeVersion` and the cluster time, with no record | 10.8 (9.9 to 12.3) | 17.4 (16.1 to 18.8) |
| A row for each log entry, in varints | 12.5 (11.8 to 15.0) | 17.1 (16.2 to 24.5) |
| A row for each log entry, in CBOR | 13.8 (12.2 to 15.9) | 20.1 (16.9 to 21.4) |
| A row for each change | 14.4 (12.5 to 15.2) | 20.3 (18.4 to 20.8) |

I expected a row for each entry to be nearly free, since its keys ascend. Building the record takes only 0.13 µs in a profile. But it holds the object's key a second time, which fills memtables sooner
and is compressed again in each compaction. That made 15% in large batches.

Two options were not built. A record without the key would be a fifth of the size, but its reader must join it with the Raft log, which ties a backlog to that log's 256 MiB.
A ring in memory costs no write, but does not survive a restart.

Only destroyed versions are therefore recorded, in buckets with versioning, because undo needs them. A second log had all changes of a bucket with a subscriber, until [the queues of events](event-delivery.md) replaced it.
In five further alternating runs under more load, the medians of release 0.4.0 and this design were 13.6 and 13.5 µs in batches of 256, and 20.2 and 20.7 µs in batches of 4.
A delete by ID, which writes the record, took 48.8 and 49.6 µs. The runs of one build differed by up to 60%, so only a large cost would have shown.

## Retention and erasure

A record holds the name of a deleted key. A pass of erasure counts for what was deleted before the previous pass, so a record that is dropped within one interval delays nothing.
The leader drops records after three quarters of the interval, measured in uptime, or beyond 256 MiB. A pass also counts only up to the oldest record that it has seen,
so `check-erased` stays right if the leader is late, and needs no further holder.

## Undo

The state of a key at a time is its highest version that existed then, among the remaining and the destroyed ones. That is exact, and it also resolves a case that used to be `unknown`: a removed delete marker.
For an older time, the undo falls back to the predecessors that format 4 records, and to one time for each bucket that says whether a key may have vanished since. It then reports a loss without a name.

A test runs 300 random histories on a real index, half of them after the records were dropped. A second test found that the fallback of `--deletes-only` missed a destroyed object whose older version had been promoted.
That mode read no manifests, and now does so when the records are incomplete.

A time whose changes a restore has lost used to give `unknown` for some keys, by three rules about copied uploads and repeated deletes. The undo now refuses such a time as a whole.
