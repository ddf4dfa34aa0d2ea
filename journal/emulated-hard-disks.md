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

## The feed, the scenarios and the profiles in full

The feed has 60 GETs, 8 PUTs and 1 DELETE in 69 requests, and the grace period is 5 s, so deleted blobs are erased during the run.
Each photo has renditions of about 14 KB, 130 KB, 350 KB and 2 MB, which get 60, 25, 11 and 4% of the reads. Two thirds of the reads
prefer the newest photos by a Zipf law (`--keys newest`), and a third is uniform over all photos (`--keys library`).

A scenario holds a rate for 40 s. Its sizes are lognormal around those means, and its reads prefer new photos by a Zipf law with exponent 0.99. With SSDs it needs about 50 GB of memory.

| `SCENARIO` | Requests/s | Reads that are uniform over the old photos | Cache and log together |
|---|--:|--:|---|
| `no-ssd` | 450 | 30% | None |
| `ssd` | 1,700 | None | 2% of the bytes that are stored in the middle of the run |
| `ssd-cold` | 1,200 | 30% | The same |

The 2% count every byte that a node keeps on its SSD: about 80 MiB of cache, and 48 MiB for both logs. That is stricter than a real host. A log's size follows the rate and not
the stored bytes, so it takes 0.3% of the same share beside a disk of 16 TB, and over a third here. A larger `PHOTOS` comes nearer to that, if the machine has the memory.

The suffix `+burst` takes 70% of the rate and multiplies the uploads by five for 10 s. Each log then has 1,500 MiB beyond the 2%. The suffix `+repair` takes 70% of the rate and kills a data node after 5 s.

| Profile | Positioning | Transfer | Flush | Order of requests |
|---|---|--:|--:|---|
| `simple` | Every seek takes 6.7 ms | 150 MB/s | 4 ms | The order of arrival |
| `reordering` | A seek takes 0.23 to 13.7 ms by its distance, plus the rotation at 7,200 RPM | 200 MB/s | 4.2 ms | The nearest of 32 queued requests |
| `ssd`, for the flash | Every access takes 0.1 ms | 1 GB/s | 0.5 ms | One at a time, so reads wait for writes |

The second profile has the published seek times of the Western Digital Ultrastar DC HC310. No profile has a write cache or a read cache.
In a new virtual machine, touch all memory once before the first run, because the disks are held in memory and the first access to a page is slow.
The kernel needs time to pass each request to the emulator, so a saturated disk appears only 90 to 94% busy. If it shows less, the host is too busy for this benchmark.

With `TRACES=DIR`, the script also divides the disks' time among reads, writes, the XFS journal and flushes. Each line of `DIR/disk-N.trace`
has a request's start time, operation, offset, length and service time. The times are in microseconds.

`go run ./test/harddisks DIR` mounts such disks at `DIR/disk-N` for any store, and evicts their files from the page cache twice a second, except those of one page.
Each disk has three files in `DIR/control/disk-N`. Writing a factor to `slowdown` multiplies the service times. It starts at 0, so write 1
after the preload. Writing a duration such as `2s` to `stall` stops the disk for that long. Reading `counters` gives its totals as JSON.

## Further cases and limits

- A saturated disk appears 90 to 94% busy. If it shows less, the host is too busy for this benchmark.
  In a new virtual machine, touch all memory once before the first run, because the first access to a page is slow.
