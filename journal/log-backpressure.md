# Keeping every entry of the recovery log

## Problem

A full tail file overwrote its oldest frames, so that deletes would continue on full disks. That [opened gaps on healthy clusters](bugs/bulk-deletes-open-a-log-gap.md), because nothing tied the rate of commits to the rate of segments.
Refusing frames alone is a deadlock: a segment needs three commits of its own, and frees pages only when a later frame names it.

## Options

| Option | Verdict |
|---|---|
| A larger file | It only delays the gap |
| The file refuses at its limit, and the leader keeps a last share for segments | Elections and changes of the map have no bound, so they can use up any share. A file that an earlier release has filled has none at all |
| The leader refuses a batch, and the gateway retries | Each retry sends up to 2 MiB again, and small batches starve large ones |
| Uploads stop at half, deletes at three quarters | A full cluster commits no uploads anyway, and it also needs aborts and deletes of buckets. It would only shorten the time that an SSD bridges |
| Segments in the upload log | A segment must outlive the SSDs that hold its frames |
| **The leader queues the clients' batches, and a file exceeds its limit rather than refuse** | Chosen. The accounting then only has to be close, and an error in it costs space instead of entries or service |

None of the rejected options was built.

## Admission

Every answer of a log node has its allocated and used bytes. That replaces the keeper's polling. The room is half of what is free below three quarters of the allocated size, because a frame needs consecutive pages.
It counts allocated pages and not the limit, since another program may fill the disk at any time. A log node therefore keeps half of its used bytes and 4 MiB allocated ahead.
A commit with room costs two atomic additions, and takes no lock. The others wait in order for up to 1.5 s.

- The leader's maintenance stops at seven eighths. While a disk is full, one batch passes every 5 s, because collection needs the clock. That ends at fifteen sixteenths of a file that cannot grow.
- The leader's other commands, an operator's up to 4 KiB, and [the data nodes' reports](bugs/full-log-blocks-confirmations.md) never wait. A key can be revoked and a node added while the log is full.
- A batch of any size passes alone while no segment is due, so no size waits for ever.
- The smallest working file sets the pace. One on a full disk counts only if the write quorum needs it. It refuses frames, and later drops what a *stored* frame's segment covers in a record of its own.
  The segment in the refused frame would not do: after a power loss, no frame might name it.
- When the clients wait, no frame would name the new segment, so the leader sends an empty one.
- A node of an earlier release reports no room and sets no limit. Under a leader of an earlier release, a file grows as far as the segments lag.

**Found by the simulation.** After a frame had skipped entries, the keeper waited 10 s for a node that might have them. That used to be harmless, and now filled the small files and stopped the clients.
It no longer waits once every data node has answered.

## Full disks

Deletes now need segments, so a full disk takes them into half of the headroom that it keeps for compaction. A reserve within the capacity would have lowered the usable space of every cluster.
Checkpoints get only a quarter of the headroom. One that fills the disks while it is uploaded would otherwise leave nothing for the segments.

A full cluster whose checkpoint does not fit keeps its segments. With 1 GiB on each disk, that lasts for millions of deletes, and real ones free space after the grace period. Deletes of absent keys can use it up, and so can the
clock's entries if the cluster stays full for months. Deletes then need new space. No finite log avoids that without a gap.

## Cost

`scripts/bench-main-job.sh --concurrency 128` ran with two cores for the servers and two for the generator. Other work kept the machine's load average between 50 and 150, and the runs are in the order of time.

| Series | Requests/s | CPU of the servers for a request, µs |
|---|---|---|
| 50,000 photos, 12 s | old 4,042, new 3,856, old 3,685, new 3,368, old 3,412, new 2,541 | 479, 495, 519, 569, 551, 692 |
| 10,000 photos, 8 s | new 4,432, old 4,240, old 4,748, new 5,237, new 4,793, old 6,209 | 430, 448, 390, 371, 406, 317 |

The new program was slower in four of six pairs. In the first series it always ran second while the machine got slower, and one program's own runs differ by up to 46% within a series.
These runs therefore neither show a cost nor exclude one. That needs a quiet machine.

Six clients sent DeleteObjects of 1,000 keys for 10 s, on the same four cores. No key failed.

| `--log-size` and key | Old, keys/s | New, keys/s |
|---|---|---|
| 1 GiB, 1,000 bytes | 14,538, 19,110, 20,256 | 15,648, 17,290, 19,134 |
| 16 MiB, 100 bytes | 39,264 | 38,148 |

The first pair of each row preceded the removal of the polling. Ten seconds hardly fill the larger file, so only the second row can show the rate of the segments.
