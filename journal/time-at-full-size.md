# Where the time goes at 940b3608

**Question, written before the run.** One machine cannot carry the [example fleet's](../docs/sizing.md) peak on 300 nodes, and its power losses are emulated. On separate machines in three zones 2 ms apart:
where does the main job's time go at full size, where does its rate end, and what breaks when an overload, the loss of a zone, a power loss of all servers and a restore meet that load?

92 virtual machines with 304 cores: 5 members and 12 gateways with 8 cores, 9 generators with 4, and 66 hosts with 2 cores and 5 data nodes, each with `--log-dir`. The load is a photo feed at a hundredth
of the real sizes. Every row is one run. Tunnels carry the traffic and use the machines' own cores, and the hosts withheld up to half of some machines' CPU time.

In 39.7 million requests no answer was wrong. Every acknowledged key read back, and `fsck` found no fault in 4.6 million objects.

## Requests

A round trip takes 2 ms and a sync 0.8 ms. The limit of a GET is three round trips, or 6 ms. That of a PUT is five round trips and three syncs, or 12 ms.

| Offered, a second | Condition | GET p50 / p99, ms | PUT p50 / p99, ms | Errors |
|--:|---|--:|--:|--:|
| 68,000 | 330 nodes, background work paused | 12 / 41 | 40 / 114 | 0 |
| 68,000 | A typical second while 30 nodes join | 10 / 25 | 43 / 90 | 0 |
| 68,000 | The leader's host withholds half of its CPU time | 11 / 65 | 143 / 434 | 0 |
| 68,000 | The same for another leader, for 22 of 30 s | 12 / 67 | 95 / 270 | 0 |
| 136,000 | | 23 / 82 | 60 / 139 | 1 |
| 338,000 | 285,000 completed. These are the latencies of a steady 68,000 among them, which were back within the limits 8 s after the backlog had drained | 125 / 400 | 280 / 600 | Only at one starved generator |

| Median machine at 68,000 (at 338,000), % of the time | User | Kernel and tunnels | Withheld | Idle | Disk busy |
|---|--:|--:|--:|--:|--:|
| Gateway | 12 (32) | 21 (29) | 14 (9) | 52 (29) | 0 |
| Data host | 8 (17) | 27 (56) | 7 (9) | 56 (17) | 20 (42) |
| Member | 14 (27) | 19 (18) | 15 (12) | 43 (42) | 21 (16) |

At the peak the machines mostly wait. A GET takes twice its limit and a PUT over three times. The leader sends 37 MB/s, six times a follower's share. [A later run](waits-of-a-request.md) splits the waits by phase.

**The last requests were last because of one slower machine.** The first starved leader kept its role for 137 s, although three followers lost under 10% of their time at the start.
The detector needs three times the majority's delay plus 30 ms, and such a leader stays below that while it triples the PUT latency.

## Faults at 68,000 requests a second

| Event | Half | 90% | Last | What clients saw |
|---|--:|--:|--:|---|
| A zone with the leader and a second member is cut off and loses power | | | | The gateways' logs show PUTs of 0.55 s. The generator then sent most requests to one gateway, so the 35 s of the outage say nothing about the store |
| The zone returns: partitions with three copies again | under 5 s | 9 s | 29 s | For 4 s, PUT p99 was 0.8 to 1.1 s and GET p99 up to 0.4 s. Slow PUTs spent 520 to 770 ms in the commit |
| All servers lose power. From the last start: partitions with three copies | | 11 s | 16 s | The first answers came after 4 s. PUT p50 was then about 1 s for 5 s |

| Restore of 4.3 million objects after the loss of all five metadata disks | Seconds |
|---|--:|
| Search for the log, and download of the checkpoint (364 MB) | 15 |
| Replay of 437,252 entries with about 2.8 million changes | 77 |
| Completion on the first member | 7 |
| The other members install the index: first, half, last | 18, 18, 22 |
| Total | 122 |

One member replays, at 9 to 29% user time of its 8 cores, and its host withheld a third. The data hosts are 85% idle. At the example fleet's size, that replay would take hours.

## One machine

Three alternating runs of each release on an idle machine with 32 cores, on a feed that the project has not been tuned to. The hard disks are six emulated ones, with memory caches off and deletes being erased.

| Work | Release | GET p99, ms | PUT p50, ms | PUT p99, ms | Disks busy | Runs within the limits |
|---|---|--:|--:|--:|--:|--:|
| No SSD, 300/s | 0.4.0 | 52–65 | 160–166 | 299–422 | 73% | 0 |
| | 940b3608 | 57–60 | 154–164 | 348–410 | 60% | 0 |
| SSD of about 2%, 450/s | 0.4.0 | 31–34 | 117–122 | 248–291 | 66% | 1 |
| The same with a log of 60 MiB, 1,200/s | 940b3608 | 39–41 | 12–16 | 44–57 | 64% | 3 |
| The same, 1,700/s | 940b3608 | 336–565 | 639–680 | 2 to 2.5% of all requests fail | 89% | 0 |

With the SSD, a request takes 3.2 ms of disk time, of which 1.2 ms are seeks. Writing three copies of the uploads takes 1.5 ms, which alone would allow 4,100/s. The model of the disks gives 1,345 to 1,879 with a cache of 1 to 3.3%.
Without the SSD the disks are idle for 40% of the time while requests miss the limits, so those requests wait for each other. The model's limit there is 577/s.

The highest rate of small objects on 16 cores was 50,000, 77,500 and 80,000/s, against 80,000, 67,500 and 100,000 for 0.4.0. The ranges overlap. The estimated limit is 200,000.
