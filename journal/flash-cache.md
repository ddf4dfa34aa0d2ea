# A flash cache in front of each disk

## Problem

Six emulated hard disks served 200 requests/s of a photo feed, and the target workload needs 440, or 880 with headroom. A disk spends 6.7 ms
to find a thumbnail and 0.1 ms to read it, and 85% of the GETs are for 6% of the bytes.

## Design

The cache holds no replica, so it needs no fsync, and any doubt is resolved by a miss. Committing to flash first was not built: it would put the only
copies on a device that twelve nodes share, and that may not be mounted when they start.

As in CacheLib's block cache, blobs are appended to regions, a region is evicted whole, and its popular blobs are written again. Two things differ.

- **A region is a file.** Eviction is an unlink, a reader that has opened the file cannot see it reused, and erasure is a hole. The kernel joins
  the appends, so the process has no write buffers. Each region has an index file, and a start checks its entries against the disk's catalog.
  That one step handles a restart, a rollback, a foreign directory, a torn file and a missed deletion, and it is also the recovery from every I/O error.
- **Each size class has its own FIFO queue.** In one queue, the originals push every thumbnail out or force it to be rewritten. A class's space
  follows the disk time that the older half of its queue saves. No size threshold is configured.

## Policies

`go test ./internal/data/flashcache/policy -bench . -benchtime 1x` replays traces for one node that is the preferred reader of 20,000 photos.
Each cell has the share of the reads' disk time that is saved, and in parentheses the bytes written to flash for each byte of new blobs of which the node
is the preferred reader. Divide that by three for the bytes written for each byte stored. Flash is a share of the disk's bytes.

In `feed`, two thirds of the reads prefer new photos. In `zipf`, 70% prefer fixed old ones. `originals` has only photos of 2 MB, and in `unread-previews`
nobody reads the smallest rendition.

| Workload | Flash | LRU | LRU below 256 KiB | Classes, admit every miss | Classes, admit no miss | Shipped |
|---|--:|--:|--:|--:|--:|--:|
| feed | 0.5% | 40% (2.24) | 50% (0.30) | 70% (2.30) | 73% (1.00) | 73% (1.01) |
| feed | 2% | 56% (2.00) | 75% (0.12) | 83% (2.02) | 84% (1.00) | 84% (1.01) |
| feed | 10% | 83% (1.58) | 79% (0.07) | 95% (1.47) | 95% (1.00) | 95% (1.00) |
| zipf | 0.5% | 46% (2.22) | 57% (0.26) | 72% (2.38) | 59% (1.00) | 72% (1.07) |
| zipf | 2% | 62% (1.95) | 75% (0.12) | 83% (2.06) | 69% (1.00) | 83% (1.05) |
| zipf | 10% | 84% (1.55) | 79% (0.07) | 95% (1.50) | 92% (1.00) | 95% (1.03) |
| originals | 0.5% | 30% (6.28) | 0% (0.00) | 29% (6.39) | 38% (1.04) | 38% (1.06) |
| originals | 2% | 42% (5.35) | 0% (0.00) | 41% (5.46) | 49% (1.01) | 49% (1.07) |
| originals | 10% | 63% (3.77) | 0% (0.00) | 63% (3.88) | 68% (1.04) | 67% (1.27) |
| unread-previews | 0.5% | 37% (4.00) | 11% (0.14) | 39% (4.14) | 47% (1.00) | 45% (1.10) |
| unread-previews | 2% | 52% (3.34) | 13% (0.07) | 58% (3.36) | 61% (1.00) | 61% (1.19) |
| unread-previews | 10% | 82% (2.06) | 13% (0.07) | 91% (1.82) | 92% (1.01) | 92% (1.02) |

The shipped policy admits a miss if there is room, if its class is worth twice the least useful one, or at its third miss within the time that it would have stayed.
It is within two points of the best in every row, and writes half as much as admitting every miss, or less. A size threshold writes least, but cannot use more flash
and fails on other sizes.

**A wrong guess:** the first version admitted at the second miss, and rewrote a blob after one hit. One read and an export were then enough: after an export, the
cache of `originals` saved 33% instead of 43%. It also wrote 1.65 bytes instead of 1.07. That version was not committed. Now an export changes the saved share
from 84 to 84% (`feed`), 82 to 82% (`zipf`), 44 to 42% (`originals`) and 61 to 57% (`unread-previews`).

The index took 64 to 76 bytes of heap for each blob after five turnovers, including the table of misses. The budget reserves 96.

The default write limit is an absolute 1 TiB a day. A multiple of the cache's size would starve a small cache, whose writes follow the uploads and not its size.

## The ideal

The same benchmark computes what a cache would save that knew the probability of every read, and kept the blobs with the most disk time for each byte.

| Workload | Shipped and ideal at 0.5% | At 2% | At 10% |
|---|--:|--:|--:|
| feed | 73.1 and 73.3% | 83.7 and 84.1% | 95.3 and 95.4% |
| zipf | 72.1 and 77.5% | 82.5 and 87.0% | 94.5 and 96.6% |
| originals | 38.3 and 38.7% | 49.0 and 49.4% | 67.4 and 67.8% |
| unread-previews | 45.4 and 48.0% | 61.5 and 64.5% | 91.7 and 92.3% |

A priority queue as in RIPQ was therefore not built. In `zipf` a real cache must first learn which photos are popular.

With lognormal sizes and a cache of only 32 MB, the misses took 39% of an emulated disk's time, where the ideal is 32%. Each size class keeps its newest blob, and the largest then fill a third of such a cache.
Refusing blobs above 1/16 of the cache saved 2 points in a trace, about 1 at 80 MB, and nothing at 1.2 GB. It was not kept, because no real cache is that small.

## The gateway defeated the cache

The first cluster run hit in 85% of the lookups, far below the trace's figure. A miss takes longer than the hedge delay, which made the node suspect. Its hits then went to
replicas that lacked those blobs, and became late there. Single runs with 10% flash at 1,200 requests/s:

| Gateway | Lookups that hit | Hedges |
|---|--:|--:|
| A late call makes the preferred reader suspect | 82% | 340 |
| The same, without avoiding a node that has more pending calls | 88% | 364 |
| Neither (on another machine) | 92% | 101 |

A redirected miss is looked up twice, so 92% of the lookups are about 97% of the GETs. The shipped rule (5c0291f) avoids the preferred reader after four late calls
without a timely answer between them, and served 97% of the GETs from flash.

## Why the rates fall short

[Commits and reads on a busy hard disk](hard-disk-commits.md) supersedes this section.

The goals were 1,200 requests/s with 2% flash and 1,700 with 10%. The rates reached the latency limits at about 650 and 950.
The disks do complete 1,500 requests/s with 10%, at a GET p99 of 46 ms, but the PUT p99 is then 360 to 510 ms.

A trace of one disk at 1,200 requests/s with 10% flash accounts for its time:

| Work | Share of the time |
|---|--:|
| Transferring the written blobs | 29% |
| Seeks to those writes | 9% |
| Small writes, mostly the XFS log and erasure, with their seeks | 15% |
| Flushes | 12% |
| Reads, for misses and erasure | 14% |

A commit extends its file, so it costs a seek, a flush, a seek to the log and a second flush: 21 ms before its first byte. A PUT waits for the running commit and its own, on the slowest
of three disks. With 2% flash a sixth of the GETs miss, and the GET p99 is a large miss behind a commit. Omitting the deletes did not make 880 requests/s pass there.

| Change, with 10% flash | PUT p99 before, ms | After, ms | Verdict |
|---|--:|--:|---|
| A shorter wait for further writes, at 1,300/s, three runs | 338 to 387 | 276 to 291 | Replaced by the next row, and not committed |
| No wait and no yielding to reads, at 1,300/s, one run on a busy machine | 362 | 213 | A node with a cache does not wait (add7711). A quiet machine did not show it to be better than the shorter wait |
| No hedge of a write unless an owner is down or hung, at 1,250/s, three runs | 301 to 725 | 213 to 242 | Superseded by [a test for stalls](write-stalls.md), and not committed |
| A floor of 75 ms on the queue time that makes a write late, at 1,200/s, one run on a busy machine | 442 | 477 | Rejected: the hedges did not fall |

The third row passed in all three runs, so it was [the next step](write-stalls.md). Gateways hedge about a tenth of the PUTs on healthy disks, and the disks write 11% more. Those hedges
also keep the PUT p99 within its limit beside a [slow disk](replica-choice.md), so they need a better trigger and cannot just be deleted.
These figures precede 5262b48, which spreads out the erasure. After it, one run on a busy machine passed at 1,250 requests/s with 10% flash, and one with 2% had a GET p99 of 53 ms at 800.

Machines with 8 cores were a wrong choice for these rates: they saturated while their emulated disks were 56 to 80% busy.

## Erasure

A review found three ways in which deleted bytes could stay: the disk fails and deletes nothing more, the node restarts with another flash directory, or a
retired node is switched off within the erasure interval. 5791ef8 closes them. A hole in a file does not erase an SSD's cells, but the blobs are sealed and the flash holds no key.

## Errors after a restart

Caches counted errors after restarts, for two reasons. A power loss tears the unsynced copies, and each is then one error and a miss. And an erased blob kept its index entry, so if the blob
returned to the disk, the next start preferred its zeros to a newer copy. The erasure now marks the entry (e2a3b5f). That commit also let a start skip the marked records, until a review showed
that a rollback of only the data file would then keep deleted bytes. c9f547a erases them again.

## Admission and faults in summary

Each blob has one preferred replica, which all gateways ask first, so the three replicas cache different blobs. A new blob enters
the cache of that replica when it is written. An older blob enters when it is read as a whole, if there is room, if blobs of its
size are worth more than those that it displaces, or if it is read three times in short succession. An export of the whole library
therefore does not empty the cache.

The cache divides its space among blob sizes by the disk time that each size saves for each byte. In a photo feed, thumbnails stay
indefinitely and originals stay while they are new. The contents survive a restart.

| Fault | Effect |
|---|---|
| A cached copy is corrupt, torn or outdated | The disk's catalog decides whether a blob exists, and each cached block is verified against it. A bad copy is a miss |
| The directory is wiped, rolled back or replaced by another node's | The node keeps the copies that its disk still has, and erases the rest |
| The SSD is full | The cache uses the space that it has |
| The SSD is not mounted, fails or hangs | A read goes to the disk after at most 25 ms. The status and the alert `PhotostoreFlashFailed` report it, and the cache returns by itself when the SSD does |

All caches of a host go cold together. Gateways then send the reads that would wait there to the other replicas. The status, repair,
the scrub and `fsck` ignore the cache, so a cached copy hides no damage.

A blob is cached encrypted, and the SSD holds no key. A deleted blob is erased from the cache within 5 s of its deletion from the disk,
or when a failed SSD returns. Until then, [`check-erased`](../docs/deletes.md) fails. A node also erases its cache
when it retires, when its disk fails, and when it starts without that `--flash-dir`. For that it lists the directory in `.flash-directories`
on its disk. If that file is damaged, `check-erased` fails until you have emptied the node's former flash directories and removed `.flash-directories.damaged`.

## Further cases and limits

- Each blob has one preferred replica, which all gateways ask first, so the three replicas cache different blobs. The cache divides its space by the disk time that each size of blob saves.
  In a photo feed, thumbnails stay indefinitely and originals stay while they are new. An export of the whole library does not empty the cache, and the contents survive a restart.
- A cached copy is encrypted, and is verified when it is read. The cache can be added, removed or wiped at any time.
