# Listings after a mass deletion

The entry [Bounding the work of commands and queries](index-bounds.md) states the problem and the method.
The gaps were [deleted later](index-packages.md).

## Tombstones before a listing

Only the listing itself used to start their compaction. Now one deletion in 4,096 is checked in the background. A listing directly
after the last delete still meets the newest tombstones, since compacting at once would flush the memtable continuously.

**Superseded:** the listing gaps below [were deleted](index-packages.md#deleted-mechanisms).

So a member now also remembers the key ranges that hold only tombstones, and a listing seeks past them (`storage_gaps.go`). Range tombstones were
rejected before, because they skip nothing in their own level. Counting the rows of small ranges would be exact, but needs a structure for each view.
Returning a short page is allowed by S3, but a client of ListObjects continues from the last key, and an empty page has none.

| First page, directly after the last of a million deletes | Before | Gaps from sampled deletes | Also joined by each delete |
|---|--:|--:|--:|
| In order | 47 ms | 0.9; 1.2 ms | 1.0 ms |
| Behind delete markers | | 1.2; 1.2 ms | 0.8 ms |
| At random | 65 ms | 6; 10; 35 ms | 1.2; 1.6; 2.1 ms |
| At random, with the page's keys spread among the deleted ones | | 15; 18; 14 ms | 9 ms |

An ordinary first page took 0.5 to 0.6 ms. The machine was loaded, and the 35 and 14 ms had a delay of 20 ms before the page. The guess that sampling would suffice was wrong for random order: the searches
fell behind the deletes and left thousands of gaps. The last row needs a seek for each key, through the memtable. After 5 s it was compacted and took 2.8 ms.
