# Emulated hard disks

## Problem

The target library lies on hard disks, and every limit so far was measured on an SSD. The test machines have neither hard disks nor
device-mapper, and the throttling of cgroups adds no seek time.

## Options

| Option | Verdict |
|---|---|
| Delays in the store's file system interface | Not built. It would miss the file system's own I/O, and cannot measure other stores. In a trace at 1,200 requests/s, small writes (nearly all to the XFS log) and flushes took 29% of the disk's time |
| A loop device over a FUSE file in memory | Chosen (14b389c). Its speed does not depend on the host's disk, and any store runs on it |

The timing model, `internal/base/diskmodel`, has no clock, so unit tests and simulations use the same one.

## What was not obvious

- A loop device sends its requests one at a time unless the FUSE server offers asynchronous direct I/O. Only the reordering profile offers it,
  because the goroutines of concurrent requests could swap two halves of one transfer in the simple profile. With 100 readers on six
  disks, that profile serves 237 reads of 160 KB a second from each disk. Its published figures give 81 at a queue depth of 1.
- Seek distances are shares of the emulated disk's size, so a disk that is mostly empty has short seeks. That flatters the reordering profile.
- The generator read each rendition of a new photo equally often, so those reads were four times too large. It now applies the weights.
- The page cache is evicted twice a second, so a blob that was read within that time can still come from memory.
- The emulator is slower than its profile. Each request crosses the loop device and FUSE, in pieces of at most 1 MiB, which takes 0.3 to 1 ms. A saturated disk was 94% busy
  on a quiet host, 88% on a busy one, and 60 to 80% in virtual machines that return freed memory to their host, where touching 2 GiB took 8 s. The emulator now allocates
  memory ahead of its writes. Subtracting the remaining time from the service times was considered and not done, so that the figures err on the slow side.
- The flash first had no delay. It now has the `ssd` profile (cf37adf).
- Nothing here was compared with a real drive.
