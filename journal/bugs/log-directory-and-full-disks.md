# A hung SSD at a start, and an upgrade on full disks

Three faults were suspected from reading the code. Two were bugs.

## A start waited for a hung SSD

A start claimed the log directory, opened the tail file and scanned the upload log without a timeout, so one hung SSD kept all disks of its host down.

A probe before those steps would miss an SSD that hangs a moment later. A timeout on each request would leave a late read writing into a buffer that its caller has reused.
Each step therefore runs in its own goroutine, on a view of the file system that counts its requests (`base/hungfs`). After 30 s without a request the start goes on, and the view
fails every later one. At most the running request still takes effect, which the files must survive anyway, as after a crash. The test lets each request of a start hang in turn.

The move of a tail file to a new directory is the exception. It ends the start with an error that names both directories, because the node cannot tell which of them holds the file.

## An upgrade on full disks refused deletes

Four data nodes of release 0.4.0 ran on file systems that had 48 KiB free and no reserve file. After the upgrade no node could create its tail file of 128 KiB. The format rose nevertheless,
the cluster had no log nodes, and each DELETE got 503, although only a delete could have made room.

Taking the space from the reserve file would not have helped, because the earlier deletes had used it. The leader now keeps format 4 until N data nodes have a tail file, and lists the others
as blockers. In the same setting, the deletes then succeeded.

## Frozen hard disks let a tail file overwrite its frames

That was true until [the leader began to slow the commits](../log-backpressure.md). A segment must not use the upload log, because it has to outlive the SSDs that hold its frames. The alternative to overwriting seemed to be to refuse every change, including
the deletes that a full cluster needs. The members still had the entries, the status reported the gap, and the next segment closed it.

## Two checks that found nothing

- **A power loss with write slots.** Under the feed at 450 requests/s on emulated disks, the file systems of all six data nodes were shut down without a flush and mounted again, three times.
  All 3,020 keys read back as acknowledged, and `fsck --deep` found nothing. The build had the early writes of a slot.
- **`check-erased` during a backlog.** An object was stored and deleted while the disks ran twelve times slower and the logs held 0.4 to 1 GB. Three SSDs had its name. The check
  waited for the disks, and succeeded only when no file on an SSD or a disk had the name.
