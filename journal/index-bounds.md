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

## LIST against the peers

`bench --mix list --concurrency 64 --photos 3000`, which checks each page, in alternating runs of 3 s with the servers on 16 cores of a loaded machine:

| Store | Pages a second |
|---|--:|
| photostore | 2,681; 2,579; 2,456 |
| SeaweedFS 4.18 with its default filer store | 343; 328; 320 |
| Garage 2.2 | 267; 266; 228 |

On an idle guest photostore reached 2,791, 2,638 and 2,739. SeaweedFS answered 500 during its preload there, which had no retries.

## The other commands

| Command | Cost that did not follow its size | Change |
|---|---|---|
| Any change of a bucket or key | A copy of all 20,000 records, and a write of all the bucket's documents | Once in each transaction |
| Delete, tagging, abort or completion of a large object | Up to 65,536 blobs, times 512 commands | A budget for each batch; the client sends the rest again |
| DeleteBucket | The tombstones of all its objects | It reads the bucket's counters |
| A lookup with the configuration | The bucket's documents, times 512 lookups | 16 MiB in each batch |

Purges, session drops and the count of an upgraded index were or are bounded by constants. `IncludeDigest` still scans the rest of
a partition, and a LIST page reads whole manifests, but neither runs on the apply loop.

`BenchmarkHistory` times 25 commands and 17 queries on a history of 50,000 objects, 10,000 versions of one key and 5,000 uploads, each behind as many
deleted ones, with 950 buckets and access keys, and on ten times that. It leaves out the one-time commands and the expiry of uploads and sessions. Medians of 15:

| Operation | History | Ten times |
|---|--:|--:|
| Each command on an object, a version or an upload of 10 parts; clock, map, settings, data key | 12 to 118 µs | 11 to 82 µs |
| Creating or deleting a bucket or an access key, which copies their maps | 51 to 145 µs | 179 to 410 µs, near the cap of 10,000 |
| Completing or aborting an upload of 1,000 parts, and of 10,000 | 2.8 to 3.9 ms | 23 to 26 ms |
| 1,000 lifecycle rules in 200 KB, and in 2 MB | 0.7 ms | 5.7 ms |
| A purge of 512 blobs | 5.5 ms | 5.6 ms |
| A page of objects, versions, uploads or parts | 0.3 to 1.6 ms | 0.3 to 1.4 ms |
| All buckets, access keys or usage rows | 0.3 to 0.8 ms | 3.5 to 12 ms |
| A page of manifests, which does not use gaps, or of unlinked blobs | 8 to 10 ms | 0.4 to 15 ms |

The benchmark later gained the four commands of format 3, which take 8 to 23 µs on the history and 11 to 38 µs on ten times that. Without [the listing gaps](listing-gaps.md), a page behind fresh tombstones takes up to 10 ms.
`OldestCompletion` reads the uploads of the last hour, off the apply loop, for the erasure of deleted keys.

On a cluster, deleting the versions of one key newest first took 7.5 s for 100,000 and 74 s for a million. GETs of another bucket had a p99 of 10 and 5 ms, and the leader stayed.

## Counters

Counts in `model.Bucket` would invalidate every gateway's configuration with each write, so they have their own table. An upgraded
index is counted by a replicated cursor of 5,000 rows a step. Counting on the leader from a snapshot would keep the scan off the
apply loop, but needs every change since that snapshot, and would start again with each new leader.

## A difference between releases

The new header field for the ID key was declared as a CBOR array with `omitzero`. The library never omits an array, so in format 1 a
new member stored a header that differed from an old member's, and `member verify` reported it in a mixed group. The field is now a
map, and `TestFormat1StoresNoNewTableOrField` checks the header, the tables and the results.

## Related entries

- [Listings after a mass deletion](listing-gaps.md)
- [The speed of the lifecycle scan](lifecycle-scan.md)
