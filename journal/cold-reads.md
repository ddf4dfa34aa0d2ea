# Large reads from the disk

**Problem.** With twice as much data as memory, [`sendfile`](read-path.md) had three times the GET p99 of TLS. A photo store's data is nearly always cold.

Unless noted: uniform GETs of 1,000 objects of 2 MiB, 64 clients, no gateway cache, servers on 16 cores of an idle 32-core AMD EPYC guest, the six data nodes in a
cgroup of 1,000 MiB, three alternating runs of 2.5 s.

## The cause

A worker loaded the pages, and the connection sent them later. Counting the sending thread's block reads around each `sendfile` showed that 1.5 to 5.7% of the calls
read from the disk. Those took 201 to 355 ms on average and up to 1.6 s, against 8 to 9 ms for the others, and the connection's other responses waited behind them.
The file is advised as random, so each 64 KiB of the call is presumably its own read behind the disk's queue. A check with `cachestat` before the call had found a quarter as many,
so most pages are evicted while the call is in progress.

## Options

This table is from a disturbed host, whose processors waited 83 to 217 s in each 35 s. Only the order of its rows means much.

| A range that is not cached | GETs/s | p99, ms | Data node CPU, ms |
|---|---|---|---|
| Load the pages, then `sendfile` | 775; 1,000; 938 | 532; 438; 424 | 5.5; 3.9; 4.1 |
| Read through the cache into a buffer | 828; 918; 253 | 230; 210; 2,736 | 4.8; 4.2; 46.3 |
| Direct read into a buffer | 527; 803; 909 | 251; 175; 147 | 3.7; 3.0; 2.9 |
| Direct read into huge pages | 972; 1,260; 1,418 | 143; 97; 80 | 2.7; 2.4; 2.2 |
| Direct at the first miss, through the cache at the second | 935; 889; 897 | 197; 202; 204 | 3.0; 3.1; 3.0 |
| The same with huge pages | 907; 1,119; 1,245 | 179; 147; 136 | 3.5; 3.1; 2.9 |

- A buffer removes the tail, and huge pages give the bandwidth. Direct reads alone beat the cache although they read every byte from the disk.
- They would never warm the cache, though. So a second miss still fills it, but only two reads at a time. That also bounds the reads that can meet a reclaim like the one in the second row's last run.
- `splice` into a pipe was not built. It would pin the pages, but keeps the cost of filling and evicting them, and an unprivileged pipe holds 1 MiB.
- `mincore` finds the cached ranges. It takes 5% of a data node's profile for them, and the load that it replaces took 9%.

| On a quiet host | GETs/s | p99, ms | Data node CPU, ms |
|---|---|---|---|
| TLS | 1,213; 1,142; 1,146 | 170; 198; 177 | 4.3; 4.2; 4.1 |
| Load the pages, then `sendfile` | 1,306; 1,380; 1,422 | 420; 418; 440 | 2.6; 2.6; 2.7 |
| Chosen: huge pages, second miss, two fills at a time | 1,847; 1,846; 1,880 | 78; 79; 75 | 1.6; 1.6; 1.8 |

**The price** is a slower warm-up: each replica of a blob needs two misses, and a busy node fills only two at a time.

## Beside the peers

Runs of 2 s, in turn. For "evicted", a loop drops every store's files from the page cache each 50 ms. For "half", the processes that hold the disks share the cgroup.

| Workload | photostore | MinIO | SeaweedFS | Median to the best peer's |
|---|---|---|---|--:|
| Evicted, GETs/s | 1,410; 1,556; 1,584 | 1,192; 1,095; 1,093 | 1,221; 995; 872 | 1.4 |
| Their p99, ms | 84; 77; 77 | 103; 106; 112 | 100; 117; 136 | |
| Their server CPU, ms | 5.2; 4.8; 5.1 | 11.1; 11.4; 11.4 | 9.2; 10.1; 10.3 | 0.51 |
| Half, GETs/s | 2,413; 2,095; 2,153 | 1,493; 1,013; 1,560 | 840; 921; 936 | 1.4 |
| Their p99, ms | 68; 80; 71 | 77; 188; 75 | 303; 184; 187 | |

The evicted runs deliver 3.0 to 3.3 GB/s with half of the cores idle, and the chosen row above also read 3.1 to 3.3 GB/s from the disk. On another guest of the same kind, 32 threads of plain
direct reads got 4.5 to 4.6 GB/s into huge pages, and 3.0 to 3.2 into small ones. Twice the best peer's rate would be 4.6 GB/s, which is that whole limit. The quarter that is
missing was not traced. The two fills of each node use small pages, and may account for some of it.
