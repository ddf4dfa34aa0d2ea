# At a limit, finish the transfers in progress

## Problem

At 90% of its connection limit, or with a full spool, a gateway reset every client that was slower than 256 KiB/s, the slowest first.
That describes every phone. With a limit of 1,000 connections, 850 phones completed 43 transfers a second, but 1,300 completed 30.
87% of their attempts were reset, which wasted 65 MB/s.

## Options

| Option | Verdict |
|---|---|
| Evict nothing, and leave new connections in the kernel's backlog | Health checks and thumbnails would wait behind photos, and stalled clients would lock everyone out. Not tried |
| Evict only idle and stalled clients, and answer new transfers with 503 once slow ones hold 95% of the connections | Chosen |

With 1,300 phones the gateway now completed 51 to 56 transfers a second, reset none, and wasted under 3 MB/s (one run of 50 s, on a shared machine).
A fast client's photo is refused like any other new transfer meanwhile, and a new connection waited up to 1.2 s to be accepted.
With a spool of 1 GiB as the limit and 2,500 phones, it completed 74 to 83 transfers a second and reset none (one run). Release 0.2.0 had
reset 14,362 in 80 s at that limit.

A blocked write says nothing about a slow reader, because the socket buffer hides its progress. So a stall is read from the kernel's byte
counters: less than 1 KiB/s for 5 s. The price is that a stalled client now holds a scarce resource for 6 s instead of 1 s.

Two siblings had the same effect. An idle connection was closed with a reset, which destroyed the end of a response that the kernel was still
sending; it now closes in order. And a spooled upload reserved no space, so a burst could start more than the spool could finish.

The connection limit also follows the limit on open files. With 4,096 descriptors and 4,200 idle connections, a new client waited 110 s, and now 8 ms.
