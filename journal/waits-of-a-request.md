# The waits of a request at full size

**Question, written before the runs.** On 300 data nodes in three zones 2 ms apart, [a PUT takes 40 ms and a GET 12](time-at-full-size.md) at 68,000 requests a second, against limits of 12 and 6, on half idle machines.
One machine cannot carry that rate on that many nodes, and has no real round trips. For what do a typical and a slow request wait, which of those waits can go, at which rate does the cluster then break,
and what do clients see while a zone is away for 35 s?

**Answer.** Two changes take 5 ms off a typical PUT. Its median is then 29 ms in a quiet minute and 36 ms or more in a noisy one, so **the goal of 24 ms is missed.** The pacing of batches was not the cause.

## Method

Two clusters of 86 virtual machines in turn: 5 members and 12 gateways with 8 cores, 9 generators with 4, and 60 hosts with 2 cores and 5 data nodes, each with `--log-dir`. The load was 60 GETs to 8 PUTs of 1 to 4 KiB on a million preloaded photos.
Unless noted, the generators sent each request to the gateway with the fewest in flight. An idle round trip took 2.3 ms, within a zone too, and a sync 0.5 to 0.8 ms.
The limits are those of the earlier run: three round trips of 2 ms for a GET, and five with three syncs for a PUT. At the measured times they would be 7 and 14 ms.

A temporary patch took a timestamp at each stage, and returned the leader's stages with its response, so the waits in a column belong to the same requests.
It also switched between variants every 5 s without a restart. "Typical" is the mean of the requests between the 45th and the 55th percentile.
The hosts withheld a fifth to a half of some machines' CPU time, and which machines changed from minute to minute. That moves the median by more than any change here does.

## Before the changes (f96a9ec7)

| Wait of a PUT in the gateway at 68,000/s, ms | Limit | Typical | Slowest 1% |
|---|--:|--:|--:|
| The slowest of three data nodes: a round trip and the sync of the upload log | 2.8 | 8.5 | 56.7 |
| The rest of the lookup of the access key, which runs beside that | 0 | 0.1 | 0.3 |
| The gateway's next batch of commits, which leave 4 ms apart | 0 | 2.3 | 2.9 |
| The round trip to the leader, with the queues at both ends | 2 | 4.3 | 14.5 |
| The leader's previous write of the Raft log | 0 | 0.6 | 0.8 |
| Raft: a round trip and the sync of a majority | 2.8 | 3.7 | 3.8 |
| Apply, with its queues | 0 | 1.1 | 1.3 |
| The previous frame of the recovery log | 0 | 2.8 | 4.4 |
| Its own frame: a round trip and the sync of a quorum | 2.8 | 5.0 | 6.7 |
| All | 10.4 | 28.7 | 92.1 |

| Wait of a GET in the gateway, ms | Limit | Typical | Slowest 1% |
|---|--:|--:|--:|
| The lookup. Rounds leave 2.5 ms apart, so about 1.2 ms pass before it is sent | 2 | 4.9 | 20.9 |
| The data node, which a hit of the gateway's cache saves | 2 | 1.5 | 20.5 |
| All | 4 | 6.5 | 41.6 |

The clients add a round trip and the generator's own delay. No request waited for admission, and the pacing by the scheduling delay was off in over 90% of the samples.

The rows "before" are from a round-robin run, and the last one is from the second cluster.

| Median machine; 90th percentile, % of the time | The store | Kernel and tunnels | Withheld | Idle | Disk busy |
|---|--:|--:|--:|--:|--:|
| Gateway, before | 18; 21 | 17; 18 | 20; 27 | 48; 63 | 0 |
| Member, before | 21; 29 | 13; 20 | 3; 6 | 60; 67 | 41; 42 |
| Data host, before | 19; 23 | 24; 28 | 4; 21 | 53; 60 | 46; 61 |
| Data host, after | 17; 21 | 17; 20 | 4; 16 | 60; 69 | 28; 36 |

**The last requests were last because of a slower machine.** The slowest PUTs waited for one data node. With round-robin load, the median PUT took 24 ms at the best gateway and 81 ms at the worst, and the worst-hit gateway lost half of its CPU time.

## Options

| Option | Result | Decision |
|---|---|---|
| Small commits of the upload log overwrite zeros, as [those of a segment do](segment-writes.md) | The sync of a preallocated block waits for the file system's journal. It fell from 1.5 to 0.6 ms, and its p99 from 12 to 7 ms. On one busy machine `BenchmarkSmallCommit` showed no gain: 0.45 to 0.77 ms against 0.41 to 0.58 | Kept. Small uploads write up to twice the bytes to the SSD |
| A frame goes to six of twelve log nodes instead of four | The smallest quorum of a wide set has one node in each of three domains, so a single spare covered only one of them. In the first cluster a frame took 4.3, 3.9 and 3.7 ms with one, two and three spares, and its p99 was 12.5, 8.7 and 6.8 ms | Kept. A wide set writes half as many frames again |
| Batches of commits 1 ms apart | The queue fell from 2.3 to 0.6 ms, but the leader had twice the entries and its stages grew. The PUT gained 0.6 ms in one cluster and lost 0.2 in the other. At 2 ms it lost 0.8 | Rejected |
| Rounds of lookups 1 ms apart, or 3 ms | A lookup took 6.0 and 5.4 ms, against 5.6 to 6.5 in the unchanged steps of that round-robin run | Rejected: no visible gain |
| No pacing by the scheduling delay; always the fastest log nodes | One step each, with no visible gain | Rejected |
| The frame beside Raft | It would save about 5 ms, but [a crash would look like a rollback](recovery-log.md#options-and-why-they-lost) | Not built |
| A second frame in flight | It could save about 1 ms, for twice the leader's calls. More batches of commits had just lost such a gain again | Not built |

We had expected the pacing to be the largest wait, and had not suspected the upload log.

## After the changes

The variants alternated three times in the second cluster. One generator had not started, so the rate was 60,400/s. The order was fixed and the machines became quieter during the run, which favours the later columns a little.

| ms | Neither | Spare nodes | Zeros | Both | Both, slowest 1% |
|---|--:|--:|--:|--:|--:|
| Data nodes | 7.3 | 6.6 | 5.3 | 5.2 | 44.4 |
| The rest of the lookup | 0.1 | 0.4 | 0.5 | 0.6 | 0 |
| The next batch | 2.1 | 2.1 | 2.3 | 2.3 | 1.9 |
| The round trip to the leader | 4.3 | 4.2 | 3.3 | 3.5 | 4.1 |
| Raft with the previous write, and apply | 6.4 | 7.3 | 5.9 | 6.2 | 7.1 |
| The previous frame | 2.9 | 2.4 | 2.3 | 1.8 | 2.0 |
| Its own frame | 5.1 | 4.4 | 4.3 | 3.6 | 3.9 |
| A PUT in the gateway | 28.5 | 27.5 | 24.2 | 23.5 | 63.6 |
| The clients' median PUT in each turn | 36; 36; 31 | 36; 32; 30 | 35; 29; 25 | 32; 28; 25 | |

Unpatched programs also alternated, with a restart of every process and then 20 s at 68,000/s. **That comparison shows no gain in latency.** Each restart elected another leader, and the Raft phase, which neither change touches, took 9 to 25 ms at the median.
It shows only that the data hosts' disks were 30 to 31% busy instead of 46 to 51%.

| Program | GET p50 / p99, ms | PUT p50 / p99, ms |
|---|---|---|
| bd40351a | 10 / 37; 10 / 43; 11 / 66 | 35 / 86; 37 / 91; 47 / 118 |
| The same with both changes | 11 / 57; 10 / 53; 14 / 83 | 39 / 108; 36 / 96; 77 / 264 |
| That program for a later, quiet minute | 9 / 41 | 29 / 72 |
| 0b84811e for 30 s. The median gateway lost 28% of its CPU time, and a starved leader handed over | 13 / 71 | 36 / 110 |

Neither change affects the default local cluster, which has six nodes and no log directories. With nine nodes in three racks and log directories, on three cores of a busy machine, 256 clients made 5,640 to 7,751 requests/s before
and 5,806 to 7,433 after. The medians of six alternating runs were 6,545 and 6,582.

## More load

Each cell is one step of 10 to 20 s, with the GET p99 and the PUT p99 in ms. The first column ran on other machines than the others.

| Offered, a second | f96a9ec7 | With both changes | 0b84811e |
|--:|---|---|---|
| 136,000 | 115 / 146 | 123 / 159 | |
| 270,000 | 225,000 completed a second | 126 / 173 | 309 / 373 |
| 400,000 | 217,000 completed, and the generators dropped 25,873 | 308,000 completed | 300,000 completed |

The store failed no request and gave no wrong answer. At the ceiling all 36,864 connections of the generators were in use, the gateways were 30% idle and sent over 80,000 packets a second each, and the data hosts were 20% idle.
In the first column's last step, one commit of a segment of the recovery log timed out and was retried.

## A zone is away

The zone with two members was cut off, lost power 6 s later, and started again 35 s after the cut. The six generators of the other zones sent 68,000 requests/s to those zones' eight gateways.

| Run | Failed | PUT p99 in the two seconds of the cut, ms | PUT p50 during the outage, ms | Worst PUT p99 of the return, ms |
|---|--:|--:|--:|--:|
| f96a9ec7, the leader's zone, round-robin | 0 of 6.1 million | 729; 598 | 39 to 55, **and two stalls** | 522 |
| Both changes, the leader's zone, round-robin | 0 of 4.8 million | 602; 395 | 23 to 46 | 165 |
| Both changes, another leader | 0 of 4.4 million | 639; 496 | 25 to 58, and one second of 252 | 196, and 485 at 5 s after the start, when GET p99 was 471 |
| Both changes, another leader, round-robin, away for 70 s | **182,043 of 6.8 million** | | | 266 |

The GET p99 exceeded 50 ms in half or more of the seconds of each run, and in three runs already before the cut. In the first run, the PUTs of the cut waited 0.5 s for the silent data nodes, and an election ended meanwhile.

- **The two stalls** stopped all commits for 1.1 and 2.0 s, 17 s apart, while reads went on. Nothing was logged. All three remaining members were needed, so one member's disk would explain them.
  They did not recur in the later runs, two of which logged every stage above 100 ms. The cause is unknown.
- **The failures** began 2 s before the cut and 30 s after a restart of every process, and lasted 34 s. All refusals came from three of the eight gateways, at which lookups and data nodes took hundreds of milliseconds, while four had hardly a slow request.
  Those three had lost the most CPU time since their machines started, so we infer that their hosts starved them. That was not sampled during the run. Round-robin load kept sending to them.

Afterwards the generators read back 5.6 million keys, including every preloaded one, and all were correct. Three generators had lost their lists of earlier PUTs with their zone's power. `fsck` found no fault in 6.8 million objects.

## What stands in the way

Of the 23.5 ms in the gateway, the four round trips and three syncs take 17, against 10.4 by the limit. Both ends of each pass through tunnels on machines whose hosts withhold CPU time, and three of them wait for the slowest of a quorum.
The waits for batches take 4.7 ms, and shortening them cost the leader what it saved. Only a frame beside Raft would remove a whole round trip, and it needs another argument for detecting rollbacks.
A run on dedicated machines would show how much of the rest is the store's own.

## The release's code at full size

**Question, written before the run.** The recovery log's backpressure, its audit and the queue for confirmations have met only one machine. Does the backpressure throttle 300 nodes at their highest rate, and do the limits now hold through a zone's return?

One run of f649736e on a third cluster of the same layout gave these figures. Its hosts withheld more CPU time than in the quiet minute above, and up to 70% from one data host.

| Offered, a second | Completed a second | Failed by the store | GET p50 / p99, ms | PUT p50 / p99, ms | A commit at the leader, p50: Raft; recovery log, ms | Median data host: withheld; idle |
|--:|--:|--:|--:|--:|--:|--:|
| 68,000 for 60 s | 68,000 | 0 | 14 / 77 | 46 / 123 | 9; 10 | 7%; 50% |
| 270,000 for 15 s | 232,000 | 0 | 500 / 2,425 | 602 / 2,507 | 9; 26 | 12%; 13% |
| 400,000 for 15 s | 228,000 | 0, and the generators dropped 274,876 | 6,193 / 10,224 | 6,291 / 10,355 | | |

The ceiling is below the 300,000 of the second cluster, and near the first one's. At 270,000 the data hosts were nearly saturated, and a PUT spent 67 ms there and 94 ms in its commit. The members logged no warning.
No other build ran on these machines, so the run does not separate the backpressure from the machines. 0b84811e, which reached 300,000, already had it.

The leader's zone was then cut off, lost power, and returned after 35 s, at 68,000 requests/s. None of 4.8 million requests failed.

| Period | PUT p50, ms | PUT p99 of each second, ms | GET p99 of each second, ms |
|---|--:|--:|--:|
| 6 s before the cut | 43 to 51 | 92 to 109 | 46 to 72 |
| The two seconds of the cut | 55 to 60 | 614; 381 | 208; 122 |
| The outage | 38 to 56 | 97 to 255 | 65 to 181 |
| 7 s of the return | 54 to 135 | 253 to 1,012 | 137 to 215 |

**The return still misses the limits,** so the queue for confirmations did not remove its cause at full size. All 3,474,451 keys read back correctly, `fsck` found no fault, and the status reported an exact restore as possible.
