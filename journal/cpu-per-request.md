# CPU for each small request

**Problem.** The goal is 68,000 requests/s on 16 cores, which allows 235 µs of CPU for each request over all eleven processes.
The first profile on an otherwise idle machine showed 369 µs at 30,000/s, of which 202 µs in the gateways, and 60,000/s failed.

**Method.** A 32-core AMD EPYC guest (2.4 GHz), servers on 16 cores and the generator on the others, the default workload, a new
cluster for each run, 4 s measured. "Closed" is a closed loop with 1,024 clients unless another count is given. Most cells are one
run, which is enough to reject an option and not enough to claim a few percent.

## What the machine does to a measurement

- **Memory that the guest has not touched yet is slow.** Successive runs of equal code on a new machine gave 56,000, 69,000, 80,000
  and 84,000/s, while the gateways' system time fell from 56 to 33 µs. I first credited this to whichever option ran second.
- Other guests take the cores away at times. One series ranged from 32,000 to 65,000/s for the same binary.
- Waking a thread is expensive. The same code used 247 µs for each request at 50,000/s and 162 µs at 80,000/s, because batches grow
  and threads stay awake.

## Options

| Option | Result | Verdict |
|---|---|---|
| Own connection loop around `http.ReadRequest`, instead of `http.Server` | Gateway user time 70, 71, 72 µs against 80, 83, 102 µs, in three alternating runs. Those runs were disturbed, and their rates do not separate the two (38,000 to 47,000/s against 32,000 to 65,000/s). In the profile, the share outside the handler, sockets excluded, fell to little more than `ReadRequest` | Kept |
| Row cache and fewer reads in the index | The three members together: 48 to 20 µs of user time. Before it, 40% of a member's CPU was seeks in Pebble's memtable | Kept |
| `GOMAXPROCS` 5, 3 and 1 for gateway, meta and data, instead of 8, 5 and 2 | 86,700/s against 85,000/s. It looked like 15% while the first run was cold | Rejected: large objects need the cores |
| `GOGC=400` | With 512 clients 55,500 and 58,800/s, against 62,600 and 62,300/s for a warm default run. Marking takes 1% of the CPU | Rejected |
| Transparent huge pages for the heaps | 58,000 and 82,100/s against 85,000/s, and a GET p99 of 133 ms in the first run | Rejected |
| Profile-guided optimization | 82,500, 80,700 and 83,400/s against 79,700, 83,900 and 83,700/s | Rejected: no gain, and it adds 33 s to a build |
| 3 ms between a data node's fsyncs, instead of 1 ms | 84,600/s against 85,000/s | Rejected |
| A pause of 1 ms after each coalesced write to a peer | 85,700/s | Rejected |
| 10 and 20 ms before overlapping lookups and commits, instead of 2 and 4 ms | 83,800/s | Rejected |
| The last three together with the lower `GOMAXPROCS` | 93,900/s once. Without the lower `GOMAXPROCS`, no gain in three disturbed runs | Not adopted: each adds latency below saturation |

Pacing gains little because saturation already makes the batches large.

## Why not fasthttp, or a parser of our own

The cost of `http.Server` is in its loop: a goroutine that watches the socket during each request, two contexts, timer resets, a
copy of the header, and a 4 KiB buffer that splits a response. `http.ReadRequest` is 7 to 10% of a gateway. Keeping it leaves the
framing of bodies, where a mistake lets one request hide another, to the standard library, and keeps `http.Handler` as the interface.

## What is left

At 84,000/s a request costs about 93 µs in the gateways, 34 µs in the data nodes and 32 µs in the metadata nodes. System calls are
30% of a gateway, and the one write of the response alone is 18%. No other function exceeds 4% by itself.

[A gateway's CPU](gateway-cpu.md) and [the HTTP server](http-server.md) continue this entry, and reverse its verdicts on huge pages, `GOGC` and a parser.
