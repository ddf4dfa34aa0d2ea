# Verifying the medium and not the page cache

## Problem

One data node with one replica ran on an ext4 loop device whose backing store filled up during a compaction. The fsync failed and the
disk was marked failed, as intended. After a restart, the node found the new copies in the page cache, where Linux keeps the pages of
a failed write-back as clean ones. Its fsync before the scan succeeded, because an error is reported once. It preferred the newer
copies and removed the durable segment. `fsck --deep` was clean. After a remount, 68 of 100 objects answered 503.

## Options

| Option | Why not |
|---|---|
| Record the failure in the directory | The disk that failed may not store that either |
| `POSIX_FADV_DONTNEED` before each read | It is advice: it skips pages in use and large folios that the range covers in part. It also evicts the photos that clients read |
| Direct reads (chosen) | A file system may accept `O_DIRECT` and use the cache. Unless `statx` confirms direct I/O, the reader therefore also evicts |

The scan, the scrub, `fsck --deep` and backfill's check of a flagged copy use one reader. Clients' reads and compaction still use the
cache: they verify what they return, and decide nothing about the stored copy. With the same steps, all 100 objects survive the remount.
In that run ext4 answered the direct reads of the lost pages with EIO and not with zeros, so the segment stayed as one with unreadable pages.

## Siblings

- With two copies of a blob on one disk, an index file was enough to choose the newer and delete the older. Both are now verified first.
- A deletion file can hold deletions that only the cache has. Erasing their records would leave entries for zeros after a power loss,
  so a start rewrites the file before it erases.
- Direct I/O assumed 4,096 bytes. On a device with sectors of 16 KiB, the first large write got EINVAL. XFS with 16 KiB sectors on a
  device with smaller ones did not fail. The alignment now comes from `statfs` and `statx`.

The tests write to the image under a mounted loop device, which changes the medium and not the cache. They need root.
