# Joins and repairs with full-size photos

**Goal.** A join and a repair keep GET p99 within 1.5 times its value at rest, and use half of the bandwidth that clients leave free.

Eight data nodes and one that joins and is later killed, each on a machine of 2 cores whose link is capped at 1 Gbit/s. Three gateways without a cache, each with a generator, send 150 uniform GETs
and 20 PUTs of 2 MiB a second. That leaves about 110 MB/s into the joining node, and 685 MB/s out of the eight. The network is tunnelled, and p99 at rest varied from 92 to 160 ms, and more on nearly full disks.
No request failed, and the 5,000 preloaded photos were read back after eight joins and repairs. The disks were never the limit, so this says nothing about slow disks.

## The problem

A join copied 14 to 25 MB/s, and a repair 93 to 138. There were three causes:

- A heartbeat's round trip rose from 2 ms to between 10 and 50 during any move, which shrank the steps to one blob.
- A joining node had no baseline of its reads' latency, so every read looked slow. And 3 ms more inside the node counted as slow for a GET of 40 ms.
- Steps that run half of the time cannot use half of a link.

## Options

One repair window of 11 to 20 s for each row, with the adaptive limits overridden. The last three rows had seven nodes, and a p99 of 124 ms at rest.

| Sources and destinations | MB/s for each node | GET p99, ms |
|---|--:|--:|
| Adaptive limits, as before | 17 | 148 |
| Three quarters of the time, two fetches in flight | 29 | 257 |
| All of the time, two fetches, `SO_MAX_PACING_RATE` of 25 MB/s | 30 | 193 |
| The same with a send buffer of 128 KiB instead | 26 | 145 |
| The same with 256 KiB | 35 | 121 |

A small send buffer bounds the queue that a connection can build, so clients' responses take most of a shared link. It was chosen, with four fetches in flight and 15/16 of the time.
The round trip now limits only a step's blob count, the first sample is the baseline, and the tolerated delay grows with the size of the reads. Those changes were measured together.

Also pausing each write while `SIOCOUTQ` showed a client's response in flight was built and rejected. Joins fell to 70 and 69 MB/s, and repairs ran at 285 and 287 MB/s
with a p99 of 155 and 147 ms, against 123 and 132 at rest.

## Result

The shares of time are superseded by [one queue for each disk](disk-queue.md). The limits on the network stay.

With 4,096 partitions, so that a node has about as many vnodes as in a large cluster.

| Event | MB/s | Of the free bandwidth | GET p99, ms | At rest, ms |
|---|---|---|---|---|
| Join | 88; 83; 81 | 74 to 80% | 105; 108; 119 | 132; 92; 383 |
| Repair after those joins | 339; 271; 284 | 40 to 49% | 160; 169; 264 | 132; 92; 383 |
| Repair in a new cluster | 279; 290; 298 | 41 to 44% | 191; 228; 251 | 136; 155; 146 |
| Join, at two thirds of the load | 92; 88 | 77 to 80% | 81; 87 | 120; 75 |
| Repair, at two thirds of the load | 403; 427 | 51 to 54% | 120; 126 | 120; 75 |

Joins meet both goals. Repairs are three times as fast as before, but miss the bandwidth at the full load, and exceed 1.5 times in three runs of eight.
The last 2 to 5 s of a repair run at a fraction of the rate, while single nodes finish; before that it uses 45 to 52%. No profile accounts for the rest.
The second and third runs of the first two rows had disks that were 75 to 90% full.
