# A gateway's CPU for each request, and its latency near saturation

**Problem.** 136,000 requests/s on 16 cores allow about 105 µs for each request in all processes, and about 55 µs in the gateways. They used
111 µs at saturation. Near it, GET p99 was over 100 ms at a median of 4 ms, and some requests were refused.

## Roofline

These costs remain with sockets and the shipped checks. They come from a profile at 90,700 requests/s, in which a request took 94 µs.

| Work | µs for each request |
|---|--:|
| Writing the response. On loopback this includes the client's TCP receive path and its wake-up | 17.5 |
| Reading the request: one call that fails with `EAGAIN`, and one that succeeds | 6 |
| The sockets to other nodes | 7.5 |
| MD5, AES-GCM and SHA-256 instructions | 3.5 |
| Total | 34.5 |

The rest is flat: apart from `memmove` (2.8%), no Go function exceeds 1.1% by itself. Map lookups and parking a goroutine are among the largest,
which points at cache and TLB misses. The guest has no hardware counters to confirm that.

## Method

A 32-core AMD EPYC guest, servers on 16 cores, the default workload, a new cluster for each run. The same binary gave from 82,000 to 99,000
requests/s within five minutes as the guest's memory warmed up. I first credited that to raw system calls.

A *pair* avoids this: the two gateways of one cluster run different variants under an open loop, so they get the same requests at the same time.
The figure is the ratio of their CPU times. Two equal gateways gave 1.004. "Shared" marks a machine that had other load.

## Options

| Option | Result | Verdict |
|---|---|---|
| [A parser for the usual request](http-server.md), response headers without a map, the fast paths of package `time`, no read lock for the signing key | 111 µs before; 99, 94 and 88 µs after, not paired. In the profile, reading fell from 7.2 to 3.2% and parsing the signature from 2.4 to 1.7% | Kept. The parser was later [deleted](gateway-deletions.md) and [restored](small-gains-add-up.md) |
| Huge pages for the heap | Pairs: 0.902, and 0.958 (shared) | Kept. [An earlier trial](cpu-per-request.md) rejected them, with unpaired runs on a cold guest |
| `GOGC=400` within the memory limit | Pairs without huge pages: 0.973 (shared), and 1.054, since a new process faults more pages in. With them: 0.981 | Kept in 0.2.0, and later [deleted](gateway-deletions.md) and [restored](small-gains-add-up.md) |
| Raw system calls on client sockets | Pairs: 0.999, and 0.973 and 1.017 (shared) | No measurable gain |
| The same on the connections to other nodes | Pair: 0.976 (shared) | Kept. Both use one type |
| Profile-guided optimization | Pairs: 1.025 and 0.992 (shared). The first build takes a minute | Rejected again |
| `GOMAXPROCS` 5 for each gateway, or 4, 2 and 1 for gateway, meta and data | 83,300 and 77,600/s, against 95,900 and 90,400/s in the runs before them | Rejected |
| Skipping the read that fails with `EAGAIN` | Not built. Go clears a socket's readiness before each read, so the whole request would have to run inside one `RawConn.Read`, where `Close` deadlocks | |
| Filling the blob cache on a PUT | Not built. It copies every upload to spare a miss on one gateway of many | |

## The tail

Three causes were addressed, and [a fourth](cache-slabs.md#collections-still-stop-the-gateway) remains.

1. **The order of the admission queue.** It served the newest waiter first once the oldest had waited for 7.5 ms. At 90% load a backlog drains
   for nine times as long as it grew, and its oldest waiters waited for all of that. In virtual time, a pause of 30 ms made waits of over 90 ms.
   A burst is now served in order until its oldest waiter is late anyway, and the longest wait equals the pause.
2. **The limit of 512 requests.** A gateway that completes 40,000 a second fills it in a pause of 13 ms. A queued request has its signature
   verified twice, so the queue lowers the capacity just when it is needed. The default for eight cores is now 1,024. The price is twice the
   latency of admitted requests in front of an overloaded cluster.
3. **Page faults** while a new process's heap grows.

An open loop at 85,000/s, about 90% of the closed loop's rate, for 5 s. Two alternating rounds:

| Variant | GET p99, ms | Refused |
|---|---|---|
| Newest first, 512 | 320; 397 | 43,702; 25,125 |
| In order, 512 | 518; 537 | 116,350; 6,821 |
| In order, 1,024 | 602; 240 | 19,537; 774 |
| The same with huge pages, `GOGC=400` and raw system calls in every process | 114; 35 | 0; 0 |

The order alone shows no gain here: at this rate the queue rarely emptied, and then no order helps.

The generator has headroom. It sent 150,000 HEADs a second with 43 µs of CPU each, 6.5 of its 16 cores, at a median latency of 1.7 ms.
The p99 of that run was 58 ms, and its share of that was not separated from the servers'.

## Result

Three alternating runs, before and after all of the above. The later commit also has other changes to the calls between nodes.

| | Before | After |
|---|---|---|
| Closed loop of 768, requests/s | 77,200; 82,100; 77,700 | 102,000; 101,300; 100,200 |
| Gateway CPU for each request, µs | 111; 106; 111 | 84; 85; 87 |
| Open loop at 85,000/s, GET p99 in ms | 598; 860; 983 | 65; 113; 155 |
| Refused there | 87,605; 8,572; 32,177 | 0; 0; 0 |

wrk with 1,024 connections gave 111,700 requests/s at a p99 of 36 to 40 ms, in one run. The 55 µs were not reached.

## Related entries

- [Slabs in the blob cache](cache-slabs.md)
