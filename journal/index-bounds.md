# Bounding the work of commands and queries

One writer could stall the apply loop, and with it the cluster. Each figure is one run on a machine of 32 cores that was busy with
other tests, so only the large differences mean anything.

| Case | Release 0.1.0 | Now |
|---|---|---|
| Deleting 100,000 versions of one key, newest first | 23,000 in 64 s; GET p99 of another bucket 2.5 s; 31 leader changes | All in 10 s; 22 ms; only the first election |
| ListBuckets with 10,000 buckets of 30 rules | 503 after 4 s; members grew to 4 GiB | 34 ms; under 800 MiB |
| Lifecycle rules that fit | 521 | 1,000 |
| First LIST page after a million deletes, in order and at random | 78 and 97 ms | 47 and 65 ms at once; 0.8 and 2 ms after 5 s. An ordinary page takes 0.3 ms, and 0.7 to 1.1 ms the first time |

`BenchmarkListPage` (with `-list-delay`) gives the last row.

## Versions

Each deletion looked for the newest remaining version, and stepped over the tombstones of all before it. Seeking from the deleted
version would fix only that order: a marker that is added and removed again pays for the tombstones each time. A stored pointer to
the next version would need a migration of every history. So each member remembers a gap of tombstones for each affected key, in
memory, where it changes no result. A read that still meets 16,384 tombstones has them compacted.

## Tombstones before a listing

Only the listing itself used to start their compaction. Now one deletion in 4,096 is checked in the background. A listing directly
after the last delete still meets the newest tombstones, since compacting at once would flush the memtable continuously.

## The other commands

| Command | Cost that did not follow its size | Change |
|---|---|---|
| Any change of a bucket or key | A copy of all 20,000 records, and a write of all the bucket's documents | Once in each transaction |
| Delete, tagging, abort or completion of a large object | Up to 65,536 blobs, times 512 commands | A budget for each batch; the client sends the rest again |
| DeleteBucket | The tombstones of all its objects | It reads the bucket's counters |
| A lookup with the configuration | The bucket's documents, times 512 lookups | 16 MiB in each batch |

Purges, session drops and the count of an upgraded index were or are bounded by constants. `IncludeDigest` still scans the rest of
a partition, and a LIST page reads whole manifests, but neither runs on the apply loop.

## Lifecycle scan

`BenchmarkLifecycleScan` gives 0.65 µs a version with one rule, and 6.2 µs with 1,000, from a warm cache. A step was 2,000 versions
every 100 ms, so waiting set the rate. A step of 20,000 takes 13 ms of the leader, off the apply loop, which is 2.8 hours for two
billion versions by calculation. It has not been run on an index that is larger than memory.

The check for tombstones used to count live rows too. With the larger step it would have compacted every span, so it no longer does.

## Counters

Counts in `model.Bucket` would invalidate every gateway's configuration with each write, so they have their own table. An upgraded
index is counted by a replicated cursor of 5,000 rows a step. Counting on the leader from a snapshot would keep the scan off the
apply loop, but needs every change since that snapshot, and would start again with each new leader.

## A difference between releases

The new header field for the ID key was declared as a CBOR array with `omitzero`. The library never omits an array, so in format 1 a
new member stored a header that differed from an old member's, and `member verify` reported it in a mixed group. The field is now a
map, and `TestFormat1StoresNoNewTableOrField` checks the header, the tables and the results.
