# The replay of a restore

## Problem

Nothing is served while a restore replays the log after the checkpoint. It replayed 36,000 changes a second, and only 48 GiB of log or a day started a checkpoint. At 8,000 writes a second that is up to three hours. The goal is 20 minutes.

All figures are from three cores of a virtual machine whose load average was 90 to 340, so other work used those cores too. One member and three data nodes share them. The index has 1 million objects, and `metabench run` wrote the log:
80% new keys, 10% overwrites and 10% deletes. The builds have no cgo, except for the profiles. `CHANGE_SECONDS=60 scripts/bench-restore.sh 1000000 1 1` builds such a log. The time of the replay alone came from a temporary log line.

## Where the time goes

One goroutine ran every stage of one MiB after the other, and was busy for 10.3 of the replay's 12.7 s. The profile of the pipeline separates them:

| Stage | µs for each change | Runs on |
|---|--:|---|
| Decoding the batches | 3 to 4 | Any number of cores |
| Reading the replaced rows | 5 to 6 | Any number of cores |
| Running the commands | 7 to 8 | One core |
| Sorting, packing and inserting the rows | 7 to 8 | One core |
| Flushes and compactions | 5 | Half of the cores |

With the download and garbage collection, a change takes about 37 µs of CPU time. The limit is therefore about 80,000 a second on three cores, and 125,000 on any number, where one serial stage sets it. Live members with 8 cores [reach 81,000 to 88,000](apply-path.md#with-table-reads).

## The pipeline

`Index.Replay` gives each of the first four stages a goroutine, and calls the functions that a live member calls. The replay of an archive uses it too. The builds ran alternately:

| Log | Before, s | Pipeline, s | Changes a second |
|---|--:|--:|--:|
| 480,000 changes of 536 bytes | 10.7; 11.6; 11.5 | 6.4; 7.5; 6.0 | From 41,000–45,000 to 64,000–80,000 |
| 640,000 changes of 201 bytes (`--plain`), written after the last change of the code | 10.2; 10.7; 10.9 | 6.1; 6.6; 7.0 | From 59,000–63,000 to 91,000–104,000 |

The whole restores took 17.6, 19.1 and 18.2 s against 14.5, 16.1 and 14.1 s, and 18.1, 19.9 and 18.9 s against 13.8, 15.2 and 22.1 s. The last one lost its time outside the replay.

- **Transactions of 4 MiB instead of 1 MiB** gained nothing (7.4 and 8.0 s against 6.8 and 6.3 s). The guess was that longer sorted runs make the insertion cheaper, but it took 3.6 s in both.
- **`Index.Prefetch` itself** was not used. Its cache reaches 512 entries ahead, so three transactions in flight could have only 170 entries each, and an entry often has one command.

## The bound

Bytes say little about the time: the two logs above differ by 2.7 times in bytes for each change, and by 1.4 times in time. So from format 6 on the index counts its commands, and each checkpoint records the count.

A restore replays from the start of one upload until the end of the next. The former rule counted only from the end of the first until the start of the second. Now an upload starts when the commands since the newest checkpoint,
together with those that its upload lasted, reach 75 million. That is 19.5 minutes at the worst rate above, and 2.6 hours of 8,000 writes a second. When this rule is due, uploads are not limited to half of the time.
No run reached that limit. A build with a limit of 60,000 stored three checkpoints during 20 s at 8,000 commits a second, and then restored.

The bound therefore holds while one upload lasts at most 37.5 million commands, or 78 minutes at 8,000 a second. That made the upload's speed matter. These alternating runs exported 280 MB into a store that discards each blob, as if there were many disks:

| Change, with those above it | MB/s |
|---|--:|
| Before | 113; 105; 135 |
| Each blob's buffer is allocated once | 136; 135; 168 |
| The next files are verified while one is read | 216; 232; 217 |

## What the checkpoints cost

These are calculations for 8,000 writes a second all day, 220 MB/s, 5 s of CPU time for each GB, and three replicas.

| Objects | Checkpoint | Upload | Checkpoints a day | Written to the data nodes, on average | Longest replay at 64,000 a second |
|--:|--:|--:|--:|--:|--:|
| 500 million | 0.1 TB | 8 min | 9.7 | 34 MB/s | 20 min |
| 2 billion | 0.39 TB | 30 min | 11 | 150 MB/s | 20 min |
| 5 billion | 1 TB | 76 min | 18 | 620 MB/s | 20 min |
| 8 billion, or 2 billion photos with their renditions | 1.6 TB | 2 hours | 12, without a pause | 660 MB/s | 30 min |

The last row is [the fleet of the sizing page](../docs/sizing.md). One follower then always spends about one core and 440 MB/s of reads on it. Each of its 930 disks writes 0.7 MB/s, or 22 TB a year, beside a peak of about 15 GB/s from clients.
The rule of 48 GiB gave it one to four checkpoints a day. The stored bytes do not grow, because there are still at most two checkpoints and those in their grace period. At half of the peak rate or less, the bound holds for it too.

## What still stands in the way

- **That fleet misses the bound at its peak**, by the calculation above. It needs an upload of 340 MB/s or a replay of 97,000 a second. The upload now waits for its one goroutine that reads and compresses.
- **The download takes longer than the replay.** A restore of 13.3 GB [took 57 s](exact-restore.md#duration-of-a-restore), which is two hours for 1.6 TB, before the other members have their copies. A shorter log does not change that.
- **No replay was measured on an index beyond memory**, or beyond 640,000 changes. Compactions then cost more, and each overwrite reads the disk. The commands of a batch of expiries or a large multipart upload also take longer than a PUT.
- The walk along the segments is serial, and a restore makes it twice. It was not timed on hard disks.
