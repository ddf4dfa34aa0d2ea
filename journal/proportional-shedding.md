# Shedding reads and writes in proportion

This supersedes the bound of [bytes-in-flight.md](bytes-in-flight.md), which never fell. Reads [no longer wait behind writes](fair-shares.md#reads-and-stalled-writes).

## Problem

Reads and writes had separate limits but share the disks and the link. At 2.5 times the capacity of six emulated disks, the PUTs completed 202% of their rate at the
capacity, and the GETs 55% of their bytes. A bound that had once grown also stayed too large for a link that became slower, and a closed loop of 107 uploads failed
after nine attempts, because any backlog of 2 s counted as an overload.

## Design

- The bound follows what a direction carries in 0.5 s. It falls only while it is fully used, by an eighth in each window, and doubles with each round trip. It covers no wait for a client,
  which is what made the [adaptive limit](adaptive-request-limit.md) collapse. A call counts as at least 64 KiB, so thumbnails are bounded too.
- While an access key has a backlog in one direction, its new transfers in the other wait in the same queue without taking bytes. A direction that completes nothing holds nobody back.
- A queue of at most 32 transfers is no overload, so the parts of a multipart upload can wait for a slow link.

One gate for both directions was rejected on paper, because writes that wait for a dead node would then stop the reads.

## Options

`dataclient/link_test.go` offers five times the capacity of one shared resource in virtual time. The figure is the uploads' rate relative to their share, over 4 to 48 runs.

| Option | Uploads |
|---|--:|
| Independent directions | 0.75 |
| Each transfer first waits in the other direction (code not kept) | 0.78 to 1.05 |
| All transfers pass the writes first (9bc1aa5) | 0.95 to 1.04 |
| The same, and an overload lasts 2 s after its last refusal (code not kept) | 1.11 to 1.28 at 2.5 times |
| The same as the third, and a long queue resumes an overload of the last 8 s (2e09d73) | 1.10 to 1.22 |
| The same, and an upload reserves nothing while it waits behind reads (chosen) | 0.94 to 1.12 |

The third option was best in the model, but not on emulated disks. At five times their capacity, each gate's pauses let the other's overload lapse, and its waiters aged for 2 s again.
The backlog then took 22 s to drain, and the GET p99 was still 889 ms afterwards. With the resumption it took 4 s, and the latency was normal. Those were single runs.

## One backlog for uploads

Once reads no longer waited behind writes, an upload could be refused twice: behind the backlog of reads, and at the bound on writes. Both bounds follow 0.5 s of the same latency, so both were full.
The bound on writes now doubles while the access key has a backlog of reads. That backlog then decides alone, and the bound still holds if the writes have a bottleneck of their own.
These are the uploads' shares in the model, in two to eight runs:

| Offered load | Before | After |
|---|--:|--:|
| 1.2 times the capacity | 0.86 to 0.91 | 1.00 to 1.01 |
| 2.5 times | 0.79 to 0.82 | 0.99 |
| 5 times | 0.76 to 0.79 | 0.95 to 1.00 |
| 5 times, with two uploads for each read of a photo | 0.52 to 0.54 | 0.84 |

In the last row, reads get 1.9 times their share instead of 3.8, since they never wait for writes. The change was not measured on a real link or on emulated disks.

## What remains

At five times the disks' capacity, PUTs still get more than their share; [the summary of the runs](performance-tables.md#overload) has the figures. The likely cause is that a longer batch makes a commit cheaper,
so the bound on writes keeps growing during the first seconds, before any queue is long.
