# Where the time of a small request goes

## Problem

The main job with small objects held 92,500 requests/s on 16 cores, and release 0.4.0 about 98,000. The goal is 136,000. The figures in this section and the next two precede the changes of this entry.

| | CPU for each request, µs | Requests/s on 16 cores |
|---|--:|--:|
| Highest rate within the latency limits | About 150 | 92,500 |
| Closed loop of 2,048 clients, with a GET p99 of 55 ms | 117: gateways 80, members 19, data nodes 18 | 134,000 |
| Limit | 43: gateways 31, members 6.1, data nodes 5.5 | 375,000 |

The machine is an otherwise idle AMD EPYC guest with 32 cores, of which the generator has 16. The limit counts only what sockets, TLS, digests, fsync and Pebble's memtable take by themselves
on that machine, in [a gateway](gateway-roofline.md#roofline) and in [the other nodes](cpu-behind-the-gateway.md#roofline-and-what-is-left). It allows nothing for parsing, encoding or wake-ups.

The servers compute, and hardly wait: they use 15.7 of their 16 cores in the closed loop, and 14.1 at 85,000 requests/s, where their batches are smaller.
The generator is not the limit. It takes 46 µs for each request, or 6.2 of its 16 cores, at 134,000 a second.

## CPU time by kind of work

`perf record -g` over all eleven processes, in a closed loop of 700 clients at 40,000 requests/s. The servers had five cores of a shared Intel Xeon guest, `GOMAXPROCS=3` and directories on tmpfs.
Each sample counts once, in the first row that is on its stack. The figures are µs for each request, and the mean of two runs.

| Work | Gateways | Members | Data nodes | All |
|---|--:|--:|--:|--:|
| Allocation and garbage collection | 3.3 | 2.6 | 2.0 | 7.9 |
| Scheduler, monitor, channels, timers and stack growth | 5.5 | 2.9 | 8.0 | 16.4 |
| System calls on sockets. On loopback, a send includes the receiver's TCP path | 14.3 | 1.5 | 2.1 | 17.9 |
| System calls on files, and the others | 0.3 | 0.6 | 3.5 | 4.4 |
| TLS between nodes | 2.0 | 1.1 | 2.2 | 5.3 |
| Signatures | 4.7 | | | 4.7 |
| Sealing, MD5 and CRC | 3.1 | 0.1 | 0.4 | 3.6 |
| CBOR and Raft's encoding | 2.5 | 4.8 | 1.1 | 8.3 |
| Pebble | | 4.3 | 0.1 | 4.5 |
| HTTP | 7.9 | | | 7.9 |
| S3 handler, transfers and request log | 8.3 | | | 8.3 |
| Calls between nodes, and the blob cache | 9.9 | 1.1 | 2.4 | 13.4 |
| Admission, applying commands, the catalog and the rest | 4.8 | 5.5 | 4.6 | 14.9 |
| Total | 66.5 | 24.5 | 26.3 | 117 |

A gateway makes four system calls for a cached GET: two for `TCP_INFO`, one read and one write. It allocates 3.6 KB for each request, including the growth of its cache.
tmpfs overstates the data nodes' scheduler, because it refuses the reads that must not block, so each read gets a goroutine.

## Latency by phase

The same closed loop, from one gateway's histograms, whose buckets double. With saturated cores, nearly all of each wait is for a core in one of the processes.

| Phase | Share of the requests that have it | Median, ms | Slowest 1%, ms |
|---|--:|--:|--:|
| GET: admission | 2% | 3.6 | 30 |
| GET: lookup | All | 8.4 | 37 |
| GET: blob, of which a fifth miss the cache | All | 0.2 | 29 |
| GET: sending the response | All | 0.1 | 0.2 |
| **GET** | | **9.8** | **50** |
| PUT: three replicas | All | 7.9 | 33 |
| PUT: commit | All | 18 | 60 |
| **PUT** | | **29** | **92** |

## Why the slowest are slowest

In an open loop on 16 cores, the late GETs come in a few seconds. At 100,000 requests/s, the p99 of eight consecutive seconds was 51, 14, 18, 56, 18, 57, 72 and 17 ms, at a median of 4.6 ms.
They wait behind a backlog, which a stall has left and the spare tenth of the capacity drains slowly:

1. Each gateway [stops for 20 to 50 ms to mark](collector-credit.md), about every 5 s. Without those collections, the p99 at 100,000 a second was 38 ms instead of 49.
2. The generator stopped for 10 to 20 ms in its own collections, and then sent its backlog to both gateways at once. At 85,000 a second, up to 0.5% of all requests were late only by their wait in it.
3. A backlog of 15 ms fills a gateway's 1,024 slots. A request that waits for one has its signature verified twice, and after 30 ms the newest go first.

## Options

Two clusters ran at the same time on six shared cores, on tmpfs, each with a closed loop of 512 clients for 6 s. The figure is the ratio of their servers' CPU time for each request.
They exchanged their ports and their order after each run. Two runs of one pair differ by about 0.02, so no single change below is resolved by itself.

| Change | Ratio to the commit before | Verdict |
|---|---|---|
| [Credit for the collector](collector-credit.md) (5f7aaf0e) | 0.971; 0.989 | Kept, for the tail |
| CBOR through recorded layouts (51a4639b) | 0.985; 1.008 | Kept. In the profile, encoding fell from 8.1 and 8.5 µs to 5.4 and 5.2 |
| `TCP_INFO` by a raw system call, without allocations (e0376b76) | 0.998; 0.984 | Kept. It made a sixth of a gateway's garbage |
| One copy of the request counters for each processor (be2b96b7) | 0.993; 0.986 | Kept. It spares nine shared cache lines, which cost more on 16 cores |
| A table for escaping keys, a direct date format, raw calls in writes (e0012564) | 1.006; 1.025 | Kept. Those steps had 1% of the profile, and no gain showed |
| All of these | 0.979; 0.918 | |
| Also with that day's changes to the members (cd8fb5b4) | 0.942; 0.929; 0.940; 0.942 | |
| The same commit against release 0.4.0 | 0.978; 0.980; 0.972; 0.955 | The gateways take 3 to 6% less than in 0.4.0, and the members up to 2.5% more |

I expected 5% from the layouts alone. As [before](runtime-settings.md), removing instructions gained less than the profile promised: the cache misses move to the next function that touches the data.
The load generator also got credit for its collector, and now derives its signing key once a day instead of once a second for each request in flight.

These settings were tried on 16 cores before those changes, in one run each. The cells have the servers' µs for each request, and the GET p50 and p99 in ms.

| Variant | 85,000/s | 100,000/s | 115,000/s | 130,000/s |
|---|---|---|---|---|
| Defaults | 166; 3.4; 51 | 147; 4.6; 49 | 131; 7.7; 122 | 118; 26; 169 |
| A batch interval of 3 ms whenever the gateway is busy | 147; 4.1; 46 | 133; 4.8; 53 | 124; 6.9; 103 | 116; 214; 371 |
| `--max-requests 4096` | 164; 3.2; 33 | 144; 4.6; 52 | 129; 6.8; 78 | 117; 8.3; 109 |
| Both, and no collections in the gateways | 148; 3.8; 20 | 133; 4.1; 48 | 127; 5.9; 47 | 126; 16; 561 |

- **Earlier pacing** saves CPU time where cores are still idle, and nothing at the limit, where the present rule paces too. It would slow closed loops of a few hundred clients, so it was not adopted.
- **More slots** drain a backlog sooner. They also multiply the latency of the admitted requests under overload, so the default stays.

## What stands in the way

136,000 requests/s within the limits need a capacity of about 160,000, or 100 µs for each request, and the ratios above leave about 110. Two attempts to measure
each change on 16 cores were void, because the host withheld a third to a half of the CPU time. [The manual](../docs/performance.md) has the release's rates. The rest of the profile is flat:
besides system calls, the scheduler, MD5 and the memtable, no function with its library calls has 1% of the servers' time. The largest remaining items, none of them built, are:

| Item | Bound, share of all CPU time | Obstacle |
|---|--:|---|
| One event loop for each core of a gateway | [8%](gateway-roofline.md#options-for-cpu-time) | A second, asynchronous path for every operation |
| Wake-ups of mostly idle data nodes and members | 9% | The runtime wakes a second thread and its monitor for each message and each fsync |
| The members' memtables | 3.5% | Three members insert every row |
| Both `TCP_INFO` calls of a GET | 2% | The sample must precede the read that reveals the method (invariant I6) |
| The second signature check of a request that has waited | 1.4%, in a backlog | The handler would have to trust the result of admission |
