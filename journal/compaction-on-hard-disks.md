# Compaction of a nearly full hard disk

## Problem

[Earlier compaction](space-reclamation.md) ended the refusals of overwrites at 79% live data, but was tested only on an SSD. On three emulated hard disks of 1 GiB,
40 overwrites of 50 KB a second filled the disks after 110 s, and they took no further write in that run.

There were three causes:

- The erasure of a small blob costs a read and a write. It took nearly all of the disks' time, and compaction and the scrub ran only when it had finished.
- Each record that compaction had copied became one more erasure.
- A full disk copied 64 KiB in each step, so that the step would fit the smallest reserve. A step costs three flushes, so that was 0.2 MB/s.

## Changes

Each row is one run of 150 s.

| Change | Compaction, MB/s a node | Failed PUTs of 6,000 |
|---|--:|--:|
| None | 0.2 to 2 | 1,339 |
| A long erasure gets half of the time, and a step of compaction no longer erases first (8d89009) | Not recorded | 310 |
| Also steps of up to 8 MiB within the headroom, and one hole for the copied part of a segment (9e7c3d9) | 5 to 11 | 0 |

The two parts of the last row were measured together. The PUT p99 was then 363 ms, because commits on a nearly full disk waited for erasures that could free no space. With cb0dd28 it is 166 ms, again without a failure.

At 80 overwrites a second, 23% of the PUTs still fail. With 16% garbage, each overwritten byte needs five copied ones, which is 21 MB/s of reads and of writes beside the erasure.
That is three times the target workload's uploads for each disk, all of them overwrites. The erasure could yield more, but it has a deadline of its own.
