# The interval between commits

The entry [Segment writes: zero fill and direct I/O](segment-writes.md) states the problem and the method.
[The disk queue](disk-queue.md) has the present design.

## Commit spacing

With one writer a store, a put costs about 160 µs of CPU, nearly all of it the write and its fsync. A free-running
commit loop issues as many fsyncs as the disk allows. Open loop, 24,000 puts of 4 KiB a second over six
stores (the target workload's peak at N=3), without the generator's CPU:

| least time between commits | CPU µs a put | median ms | p99 ms |
|---|---|---|---|
| none | 68; 72; 69 | 0.8; 0.8; 0.6 | 5.4; 5.5; 4.5 |
| 1 ms | 55; 53; 48 | 1.3; 1.3; 1.3 | 5.3; 5.0; 4.5 |
| 2 ms | 45; 45; 46 | 2.1; 2.0; 2.1 | 5.7; 5.7; 6.4 |
| 4 ms | 36; 36; 30 | 3.4; 3.4; 3.2 | 7.7; 7.7; 7.1 |

A closed loop pays for it: at 2 ms, 8 writers a store fell from 48,663 to 17,572 puts/s, while 64 writers
(125,151 and 122,530) were unaffected (one run each). Chosen: 1 ms, and only while small writes overlap, so a
single writer never waits. A node whose CPU is the limit would gain another 7 µs a put at 2 ms.

## A longer interval for a busy store

Deleted in f7c2e12, because the sizing plans for 80 writes a second on a disk. Restored in 0009029: small objects on six nodes exceed 5,000.

At 16,000 PUTs/s of about 5 KB, six nodes spent 64 to 67 µs of CPU on each replica. Most of it was context switches: each commit blocks
several times, and each blocking call makes the Go runtime's monitor poll. Three alternating runs of 2 s on 16 cores:

| | Data nodes' CPU µs a replica | Disk flushes/s | PUT p99, ms | Closed loop of 64 clients, PUTs/s |
|---|---|---|---|---|
| 1 ms | 64; 65; 67 | 3,509; 3,529; 3,628 | 108; 137; 90 | 8,432; 8,632; 8,587 |
| 5 ms above 5,000 writes/s (chosen) | 50; 50; 50 | 2,241; 2,275; 2,188 | 98; 111; 136 | 8,523; 8,438; 8,181 |

The 60:8 mix at 75,000 requests/s stays below that rate of writes, and costs the data nodes 36 to 40 µs a request either way.

Rejected: waiting, for up to 6 or 12 ms, while each millisecond brings three more writes. It saved about as much system time, but clients that wait for their answers
kept it waiting until all were blocked: 64 of them made 5,652 and 6,175 PUTs/s instead of 7,276 and 9,458. Skipping the zero fill from batches of 64 KiB on gained nothing.
