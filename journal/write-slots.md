# Write slots, and frames on busy disks

[Where the hard disks' time goes](disk-time.md) has later changes and figures.

## Problem

Six emulated hard disks without an SSD held about 300 requests/s of the photo feed within the limits, and the goal was 450. A trace at 450 requests/s accounts for a disk's time:

| Work | A second | Share of the time |
|---|--:|--:|
| Reads, with their seeks | 59 | 47% |
| The transfer of three replicas | | 12% |
| Commits: a seek, a flush, a seek to the file system's journal and a second flush | 7.7 | 16% |
| Frames of the recovery log: a seek and a flush | 14.5 | 15% |
| Other small reads and writes | 5 | 3% |
| The emulator's own delay | | 7% |

Only the two fixed costs can shrink. Both were already as rare as the PUT limit allows: a longer wait for a commit or a frame is added to every PUT.

The other small operations were a puzzle for two releases, and I expected the saved witness. Three of the five were the benchmark's. Its eviction, twice a second, also wrote back the tail's marker and dropped the identity file,
which the node reads every second. No server evicts such pages, so the eviction now leaves files of one page. The rest is the erasure, at under 2% of the time.

## Options

"Model" is a discrete-event program of six disks with ideal redirects, over 600 s. It reproduced the trace within two points. Its code was not kept. The cells have the GET and PUT p99 in ms at 450 requests/s.

| Option | Model | Verdict |
|---|--:|---|
| As before | 67, 436 | |
| Commits into space that was written with zeros | | Not built. It saves the journal's 8% and costs a second transfer, or 12%. A growing store has no segments to recycle, and `fallocate` does not avoid the journal |
| The upload log on the hard disk itself | | Not built, for the same sum |
| Frames at least 60 ms apart | 59, 415 | Not kept. What the disks gain, the PUTs wait |
| Also no spare node, and the shortest queues | 52, 353 | Kept |
| A frame shares the flush of a commit | | Not built. A frame would wait for the next commit of three disks, and the next frame for that |
| Gateways prefer disks that already collect writes, by their reports | 48, 302 | Not built. The reports would have to be fresher than they are |
| **Slots of 100 ms, in which all gateways write to half of the disks** | 50, 339 | Kept. A disk commits 5 times a second instead of 7.7 |
| Also a frame waits 5 ms for further commits | 46, 306 | Kept, with 10 ms. The writes of a slot end together, and the first used to get a frame of its own |
| Also no spare node, and the shortest queues | 45, 285 | Kept. A node refuses a frame if its queue exceeds 5 ms, or 15 ms at the second request |
| Also large writes go to the disk before the slot ends, and only their fsync waits | 48, 257 | Built, and not kept. Two runs without it had 291 and 303 ms, within the range of those with it |
| Pieces of at most 20 ms; large reads first; reads avoid a disk whose commit is due | Within 2 and 10 ms, or worse | Not built |

An [earlier model](hard-disk-commits.md) had rejected slots behind a flash cache, where the transfer dominates. That still holds, so a node with an SSD asks for none.

One run or two of 45 s measured each change by its absence, on emulated disks, with eight clusters on one machine of 32 cores. That crowding adds about 20 ms to the PUT p99.

| Variant at 450 requests/s | GET p99, ms | PUT p99, ms | Small writes a second on a disk |
|---|--:|--:|--:|
| All changes, with a wait of 5 ms | 51 to 54 | 270 to 295 | 10.8 |
| No wait of the frame | 60, 65 | 315, 324 | 12.5 |
| A wait of 10 ms | 54, 58 | 264, 291 | 9.4 |
| No refusals of frames | 56, 59 | 293, 330 | 10.7 |
| A spare node as well | 52, 58 | 283, 311 | 11.7 |
| Slots of 80 ms | 59, 63 | 315, 328 | 11.7 |
| Slots of 120 ms | 51, 59 | 303, 336 | 10.0 |

These runs also had the early writes, and commits that yielded to no read. The version that was kept has neither. It ran for 40 s on five cores, beside three other clusters, and is compared here with its predecessor (85065e5c):

| Requests/s | Before: GET p99, PUT p50, PUT p99, disks busy (one run) | After: GET p99 | PUT p50 | PUT p99 | Disks busy |
|--:|---|---|---|---|--:|
| 350 | 49, 181, 285, 78% | 47; 44 | 158; 156 | 251; 249 | 65% |
| 400 | 55, 202, 299, 85% | 52; 50; 50 | 167; 167; 166 | 307; 305; 305 | 72% |
| 450 | Not run | 55; 54; 55 | 185; 180; 177 | 315; 309; 301 | 78% |

The disks do 13 points less work, but the limits hold only up to about 350 requests/s, so the goal of 450 is missed. The PUT p99 is higher than in the table above, although the machine was less crowded.
Dropping the early writes was therefore probably wrong, and they are the first thing to try again. The nodes also moved 21 to 134 MB to even out their bytes in these runs, against 19 and 42 MB before.

## Early writes, again

The writes of a slot now go to the disk once their transfer takes 20 ms, and only their fsync waits for the slot's end. These are single runs of 40 s at 450 requests/s with 400 photos, on four cores
of a machine that had other work. The p99 varies by about 20 ms between equal runs, so only the median resolves the gain.

| Variant | GET p99, ms | PUT p50, ms | PUT p99, ms | Disks busy |
|---|--:|--:|--:|--:|
| No early writes | 51 | 175 | 285 | 78% |
| From 32 ms | 48 | 165 | 283 | 78% |
| **From 20 ms** | 46 | 155 | 264 | 78% |
| From 10 ms | 46 | 153 | 274 | 81% |
| From 20 ms, with slots of 80 ms | 52 | 184 | 295 | 83% |
| From 20 ms, with a frame that waits 4 ms instead of 10 | 54 | 172 | 319 | 82% |
| From 20 ms, with commits that yield for 4 ms instead of 15 | 46 | 155 | 276 | 78% |

With the scenario's 1,500 photos, fewer reads hit the page cache, and three runs had a PUT p99 of 281 to 319 ms. The goal of 450 requests/s is still missed. A PUT waits up to 100 ms for its slot,
then for the slowest of three commits, and then for a frame, which alone has a p99 of about 100 ms, as the DELETEs show. Every shorter wait above cost more disk time than it saved.

## What was not obvious

- **The gateways must agree without talking.** The first version drew a slot's partition from the weighted sampler, with the slot as the seed. The gateways' weights differ slightly, which selects
  a wholly different partition, and the disks committed 6.9 times a second. The groups now depend only on the map and the time, and a write leaves its slot when an owner is 32 MiB above its weight.
- **The node must not use its own clock.** With fewer than six nodes there are no two groups, and commits that are aligned anyway would block all replicas of every blob at once. So each write names its delay.
- **A hedge must not be refused.** Beside a frozen node, the refused hedge was not repeated until the next one was due.
- **The nodes turn both mechanisms on.** They do so when a commit costs 10 ms and other work takes a quarter of the time. Neither depends on the commits, so the gain cannot switch them off.

## What remains

The PUT p99 is set by slots that get four or more originals, whose transfer outlasts the next slot. A burst of five times the uploads needs 38% of each disk for the transfer alone, beside 36% for the reads at 315 requests/s,
so it exceeds the limits without an SSD.

The benchmark deletes recent uploads, which share a few segments. Deleting old photos of a full disk costs about five seeks each, because every segment has its own deletion file. That was calculated, and not measured.
One log of deletions for the disk would remove most of it.
