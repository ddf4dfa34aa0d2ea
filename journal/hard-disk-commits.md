# Commits and reads on a busy hard disk behind flash

## Problem

Six emulated disks served 800 requests/s of the photo feed with 2% flash and 1,200 with 10%. The goals were 1,200 and 1,700. The disks were 93% busy, but that said little:
a node with flash commits without a pause, so it fills any idle time with smaller commits.

## Where the time goes

These are shares of a disk's time, from `TRACES=DIR scripts/bench-hard-disks.sh`. Each is the median of three alternating runs on a quiet machine with 32 cores,
before (0f2d779) and after (2c3adad) the changes below. Both versions have the [fewer write hedges](write-hedges.md). Reads and writes include their seeks.

| Work | 10%, 1,700/s, before | After | 2%, 1,100/s, before | After | 2%, 1,200/s, after |
|---|--:|--:|--:|--:|--:|
| Writes of 64 KiB or more | 49.8 | 51.8 | 36.1 | 38.3 | 40.4 |
| Of those, the transfer of three replicas | 41 | 41 | 26 | 27 | 30 |
| Flushes | 10.9 | 11.4 | 12.3 | 11.7 | 10.2 |
| The XFS journal | 9.1 | 9.3 | 10.3 | 9.6 | 8.3 |
| Reads of 64 KiB or more | 17.0 | 16.5 | 29.0 | 28.7 | 30.6 |
| Small reads and writes | 5.4 | 3.4 | 5.1 | 4.1 | 3.1 |
| No request in the emulator | 7.4 | 7.8 | 6.7 | 7.5 | 7.0 |
| GET p99, ms | 48, 46, 47 | 40, 41, 40 | 56, 56, 52 | 44, 44, 45 | 48, 50, 48 |
| PUT p99, ms | 375, 291, 307 | 242, 255, 248 | 256, 285, 252 | 215, 216, 208 | 291, 289, 266 |
| Deleted MB that were not yet erased at the end | 610, 542, 495 | 85, 168, 77 | 389, 252, 287 | 48, 23, 54 | 135, 20, 201 |

A commit has two seeks and two flushes, or 21 ms. The small operations are the progress file and the check of the identity file, once a second each, the index and deletion files,
and commits of one thumbnail. Compaction copied nothing. The time without a request is mostly [the emulator's own](emulated-hard-disks.md).
The cache saves [within half a point of the ideal](flash-cache.md#the-ideal), so no policy could remove many of the reads.

## Options

"Model" is a discrete-event program with six disks, ideal redirects and service times that are 6 to 8% longer than the profile's. Its code was not kept. Its cells have the GET and PUT p99 in ms,
first without the option and then with it. The other settings differ between rows. Single runs on the emulator vary by more than most of these effects.

| Option | Model, 10%, 1,700/s | Model, 2%, 1,200/s | Verdict |
|---|---|---|---|
| A commit takes the writes that arrive during its transfer | 41/302 to 39/277 | 50/283 to 47/273 | Kept (39de3fc). Single runs at 2% showed no gain |
| The queue time includes half of the waiting writes, so reads go to other replicas | 36/276 to 37/264 | 42/285 to 42/274 | Kept. Without a choice of partition, a weight of 0.3 took the PUT p99 from 418 to 309. The whole backlog raised the measured GET p99 from 52 to about 60 |
| The gateway compares four partitions by their queues | 38/272 to 37/264 | 43/261 to 42/274 | Kept (1fa6def), in place of a count of pending writes. One run at 2% went from 67/506 to 59/287, and one at 10% did not change |
| Reads overtake a commit for 30 ms instead of 15 | 39/277 to 38/281 | 47/273 to 42/276 | Kept for nodes with flash |
| A burst above 8 MiB is committed together | 39/277 to 39/259 | 47/273 to 48/263 | Kept |
| Writes in pieces of 32 ms instead of 56 | 39/277 to 38/333 | 47/273 to 45/357 | Rejected. Pieces of 16 ms were built first, and not kept |
| A continuing write precedes reads that can still finish in time | 37/264 to 39/263 | 42/274 to 43/271 | Built, and not kept |
| Reads in order of size, ascending or descending | 39/277 to 39/280 or 39/277 | 47/273 to 47/270 or 47/273 | Not built. Rarely more than one read waits |
| Gateways write to half of the disks at a time, in time slots | The best of a random search had 38/255, against 41/236 without | 45/227 against 48/241 | Not built |

The first guess was that joining the running commit would halve a PUT's latency. It does not, because bursts of originals set the p99, and they outlast any commit.

Three changes remove work:

- **Erasure without a seek.** Erasing a photo read and wrote the blocks at both of its ends. At its floor of 1/50 of the disk, the erasure fell ever further behind, so the earlier rates were not sustainable.
  A photo now has blocks of its own, and a hole erases it. That costs about 6 KB for each blob, or 1% with renditions. It needs no new format: such a record is recognized by its offset,
  and each start checks in the index file that this rule holds for the segment.
- **Larger segments for photos.** A small store began a segment every second, and their index and deletion files took about 2% of the disk's time. A disk with over 256 GB had large segments already.
  The first version also enlarged the segments of small blobs, and a test of overwrites at 80% live data then filled its disk.
- **No second cached copy after a redirect.** With fixed popular photos and 2% flash, the caches wrote 10% less in two alternating runs. The hit rate stayed at 80%.

## What remains

With 2% flash, the PUT p99 grows by about 12 ms for each further percent of work, so 1,200 requests/s need about 3% of the disk's time. These would save more, and none was built:

| Option | Saving | Why not |
|---|--:|---|
| Commits without a journal write | 14% | A file system logs the first write to each block, also after `fallocate`. Writing zeros ahead would cost 30% |
| A raw device | 14% | The store would need its own allocator, and operators would lose their tools |
| Commits to flash first | Up to 19% | [The flash would hold the only copies](flash-cache.md#design) |

Extending a commit for three times its fixed cost instead of two was better in the model, but not on the emulator. Three runs had a PUT p99 of 254 to 261 ms with 10%, and 295 to 305 ms with 2% at 1,200 requests/s.

All percentages here are shares of the preloaded bytes. The uploads of a run about double those, so "2%" is 1.5% of the stored bytes in the middle of the run, and "10%" is 6.5%.
With 2% in the middle of the run, 1,200 requests/s were within the limits in three runs of 45 s.
