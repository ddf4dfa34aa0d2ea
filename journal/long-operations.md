# Long operations on a large index

## The three scans

### Problem

A pass over 40 billion objects within a day needs 463,000 a second. Each scan ran on one core, and none kept its position.

| Scan | Objects a second | What limited it |
|---|--:|---|
| Lifecycle | 132,000 | A pause of 100 ms after each 20,000 versions, and decoding headers that no rule reads |
| `fsck` | 115,000 | One batch at a time, through the member, the command and the data nodes in turn |
| `member verify` | 630,000 | One core |

### Decision

The first keys of the table files divide the index into ranges of similar size. Listing them reads nothing from the disk.

- **Lifecycle.** Eight shards of consecutive ranges each read 20,000 versions in a step, on a quarter of the cores and one more. The pause stays. A scan decodes only the summary unless a rule has tags.
  Shards alone gave 264,000 a second, in one run: the guess that only the pause limited the scan was wrong for manifests with real headers.
- **Its progress** is stored in the index every 5 s, as the finished share of each shard. An exact position would hold object keys for hours, which `check-erased` would have to know.
  Shares are inexact, because the next leader has other tables. A resumed scan therefore does not count as whole, and a whole one follows at once. This replaces the start at an arbitrary key.
  `cold scan --wait` waits for a whole scan, so an election still restarts that wait.
- **`fsck`.** Eight workers take ranges of manifests, and then of partitions. Each batch is checked by the same code as before with counts of its own, so stripes and shared copies count as they did.
  One step adds the counts and removes the batch from the remaining work, and the progress file holds both. A cancelled call must not mark its node as failed, or another worker would store wrong counts.
- **`member verify`.** The CRCs of the ranges combine to the CRC of all rows, so the value equals that of 0.4.0. Four files are verified at once. `--resume` waits for the running comparison instead of replacing it.

### Measurement

One member, three data nodes and the command shared four cores of a machine with a load average of 55 to 100. All files were in memory. The builds alternated, three runs each.
`metabench fill` loaded the indexes of the first four rows, and `photostore bench` uploaded the objects of 16 bytes for `fsck`.

| Scan | Objects | Before | After | CPU time before, µs an object | After |
|---|--:|--:|--:|--:|--:|
| Lifecycle, thousands a second | 1 million | 134; 130; 136 | 530; 447; 561 | 6.0 to 6.7 | 4.6 to 4.7 |
| | 10 million | 132; 132; 132 | 827; 752; 789 | 4.5 to 4.6 | 1.6 to 1.8 |
| `member verify`, s | 1 million | 2.3; 2.4; 2.2 | 1.7; 2.0; 1.7 | 4.4 to 4.9 | 3.7 to 4.0 |
| | 10 million | 15.9; 15.2; 17.3 | 10.1; 9.3; 10.8 | 1.9 to 2.2 | 2.1 to 2.3 |
| `fsck`, s | 100,000 | 2.1; 1.3; 1.0 | 0.9; 0.8; 1.0 | 22 to 24 | 18 to 22 |
| | 600,000 | 5.4; 4.9; 5.4 | 3.5; 3.5; 3.9 | 18 to 19 | 18 |
| | 1 million | 12.8; 8.4; 8.6 | 6.3; 5.9; 5.2 | 18 to 21 | 18 to 19 |

The CPU time of the first four rows is the member's, and includes the data nodes' reads after their start, which dominate the small index. That of `fsck` sums all processes.
`fsck` then kept three of the four shared cores busy, and [has become cheaper since](fsck-speed.md). Its default `--max-rate` allows 750,000 objects a second.

Beside 2,000 commits/s and 10,000 lookups/s on the same cores, the lifecycle scan read 773,000 and 747,000 a second. In those two runs of 5 s the p99 of lookups rose from 4 to 7 and 9 ms,
and that of commits from 6 and 7 to 9 and 12 ms. One run beside `member verify` had 7 and 10 ms. No scan was measured on a disk or at the full rate of requests.

### Three sizes

One member and three data nodes shared three cores, so a lifecycle scan had one of them. The index was in memory, and each cell has three runs. The times are those of `cold scan --wait`, which adds about 1 s, and of `member verify`.

| Objects | Lifecycle, s | CPU time, µs an object | `member verify`, s | CPU time, µs an object |
|--:|--:|--:|--:|--:|
| 200,000 | 1.3; 1.3; 1.3 | 1.1 to 1.4 | 0.3; 0.5; 0.3 | 1.0 to 1.5 |
| 2 million | 3.5; 3.3; 3.5 | 0.9 to 1.0 | 1.9; 1.9; 1.9 | 1.2 to 1.3 |
| 20 million | 35; 42; 39 | 1.4 to 1.8 | 31; 32; 29 | 1.9 to 2.1 |

The cost of an object rises once, by about two thirds. The likely cause is that the two smaller indexes fit into the block cache. It is the same at 20 million as at the 10 million above.
The slowest runs extrapolate to 23 and 18 hours for 40 billion objects. No filter is rebuilt any more, because [compactions write the filters](index-size.md).

### Not built: a comparison that survives a member's restart

A member compares the state at one log index, which it holds as a Pebble snapshot. A restart loses that, and the member is then not compared. A checkpoint at exactly that index would survive,
but would stop every member's apply loop at once while it links 240,000 files. The better design gives each checksum entry one range of keys and stores the next range in the index.
It changes when a member that differs may answer again, which one matching checksum now decides, so it needs the simulation first.

## Filling a member

### Problem

A fill of 40 billion objects copies about 7.6 TB and takes hours. The rate was not the gap: one source [fills 90 to 94% of the link](snapshot-transfer.md#a-follower-as-the-source). These were:

- A restart of the source lost the whole copy. Its checkpoints and its memory of evicted tables went with the process, and after three failures, or 3 s, the receiver changed to another member.
- One checkpoint served the whole transfer. The source kept every table that it replaced in those hours, and the receiver then had to apply hours of log.

### Decision

Each table of a checkpoint is listed with its size and modification time, and the receiver stores that list with the source's address. From any later checkpoint of the same address it keeps the tables
that are equal in all three. The source remembers nothing, so its record of evictions is gone. Two rules build on that:

- **The receiver waits for its source** as long as copying its files again would take at 64 MiB/s, up to 15 minutes. A small transfer changes its source at once, as before.
- **It takes a new checkpoint every 10 minutes**, and copies the oldest tables first. The source then pins 10 minutes of compactions, and the log after the snapshot is as short.
  If a new checkpoint loses half of what the last round had copied, the transfer ends on that checkpoint. Otherwise a slow link would never finish. The source then pins its tables as before.

### Measurement

Three members had 4 million photos (763 MB, 920 MB after the commits) in memory on one busy machine, and a fourth joined. A process was killed at 60% of the copy, and started 3 s later. Each case ran once.
A transfer copies 32 files at once, which is this whole index. The last four rows therefore used a build with 2 files at once, a link of 25 MB/s and a refresh every 10 s.

| Build | Fault | Commits/s | Receiver wrote, MB | Votes after, s |
|---|---|--:|--:|--:|
| Before | Source killed | 0 | 1,276 | 9.8 |
| After | Source killed | 0 | 1,257 | 8.3 |
| After, scaled | Source killed | 1,000 | 860 | 42 |
| After, scaled | Receiver killed | 1,000 | 1,050 of 920 | 54 |
| After, scaled | Leader killed | 1,000 | 974 of 920 | 45 |
| After, scaled | None | 8,000 | 1,069 of 850 | 54 |

`member verify` found four equal indexes after every run. The second row was a surprise: no file was complete, so nothing was kept. An interruption or a refresh loses the files in flight, up to 1 GiB.
The runs were too short to show the bound on pinned space: its peak was 87 MB with refreshes, and 14 MB in an earlier run without, whose index had hardly begun to compact. A unit test shows the release.

### Against a limited link or disk

The index had 2 million photos (382 MB in 20 tables), and all processes shared three cores. The time runs from the first request to the end of the install, so it includes about 1 s that does not grow with the bytes.
`tc tbf` limited the loopback interface of a network namespace, so the group and its clients shared the link with the copy. The disks were the emulated SSD at a tenth of its speed, where `dd` wrote 89 and read 94 MB/s.

| Limit | Clients | MB/s | Share of the limit | p99 of lookups and commits before the copy, and during it, ms |
|---|---|--:|---|---|
| Link of 25 MB/s | None | 21.9 | 88% | |
| | 2,000 lookups/s and 300 commits/s | 17.3 | 69%, beside the clients' own bytes | 4 and 12; 47 and 91 |
| Link of 100 MB/s | None | 80.2 | 80% | |
| | The same | 72.9 | 73%, likewise | 3 and 7; 13 and 25 |
| The source's disk | None | 58.0; 58.4 | The disk was busy for 83% of the time | |
| The receiver's disk | None | 35.0; 34.6 | The disk was busy for 91% of the time | |
| The three cores | None | 219 | | |

Each link ran once. On the slowest link the smallest window, two chunks, is already a queue of 21 ms. The emulated disk serves one request at a time and charges each change of file, which costs the source a quarter of its rate.
**A receiver gets under half of its disk's write rate** if reads share that limit, because the verification reads each table back from the medium. That stays: a member must not vote with files that it cannot read.

### With the tables of 40 billion objects

Some costs follow the number of tables and not their bytes. A bulk load with 16 rows in each file gave the 240,000 tables of the full size in 650 MB. The source was on ext4, with its inodes in memory.

A checkpoint then took 14 to 18 s, and the first call of a transfer waits for 10 s. **Each retry queued another checkpoint** behind the abandoned one, which pinned replaced tables for five minutes.
A receiver that already holds files retries every 11 s for up to 15 minutes with the same timeout, so by the code its queue could only grow. That is the case after the receiver's restart.

A longer timeout would also have delayed the change from a source whose disk hangs. Instead a request names its receiver, and gets that receiver's checkpoint if nothing has been read from it.
The source still draws the checkpoint's ID. With an ID from the receiver, a delayed request could have created other files under an ID that was in use.

| One run each | The copy began after, s | Checkpoints on the source |
|---|--:|--:|
| Before | 47 | 3 |
| After | 18 | 1 |

The first transfer ended, and the member voted, after 229 s. A refresh every 10 minutes idles the link for about 3% of the time at this size. The member with those tables needed 17 s to start, of which no profile was taken.

### Not built: several sources

Members compact independently, so no table of one is a table of another, and files from two sources cannot be mixed. Each source would have to pin a snapshot at one log index, scan its share of the keys,
and send rows that the receiver packs into new tables and ingests. The checksum of that log index would verify the result. That costs the CPU time of a scan on one side and of a bulk load on the other,
8 µs an object or 90 core-hours at full size, where copying files costs about 1 µs. A pinned snapshot does not survive a restart, so it also needs catch-up for each range. It would gain nothing while the receiver's link is the limit.

| Link | One source at 88% of it, for 7.8 TB | Cores for a transfer of rows at that rate |
|---|--:|--:|
| 10 Gbit/s | 2.0 hours | 45 |
| 25 Gbit/s | 47 minutes, if its disk reads 2.8 GB/s | 113 |

Members have equal hardware, and the receiver both writes and reads each byte that the source only reads. So the receiver's link or disk limits a fill first, and a second source would only spread the disturbance of lookups.
No copy above 385 MB/s has been measured.

## Further cases and limits

- After an interruption, `member verify --resume` waits for the same comparison. A member that restarts meanwhile is not compared.
