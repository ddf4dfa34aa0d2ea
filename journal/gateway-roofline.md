# What is left of a gateway's CPU, and what makes its tail

**Problem.** 136,000 requests/s on 16 cores allow about 105 µs for each request in all processes, and [a gateway alone took 85](gateway-cpu.md).
The highest rate within the latency limits, 85,000/s, was also well below the closed loop's.

**Method.** A 32-core AMD EPYC guest, servers on 16 cores, the default workload. "Shared" marks a machine that had other load. The rate of one binary
moves by 10% within seconds, so small effects were measured in one of two ways. In a *pair*, the two gateways of a cluster run different variants.
With *windows*, one running cluster switches between the variants every second or less, and the figure is the median of a variant's windows.

## The machine

| Operation (shared) | Time |
|---|--:|
| A dependent load within 512 KiB | 12 to 16 ns |
| The same within 2 MiB, and within 128 MiB | 150 to 170, and 200 to 220 ns |
| A cache line from another core | 190 to 510 ns |

So the guest has no usable third-level cache. A thousand connections never stay in the second, and a hundred misses are 20 µs. Parsing and verifying a
signature takes 1.9 µs in a loop and 5.7 µs in a gateway. A system call between two iterations of a similar loop alone makes it 30% slower.

## Roofline

A server that answers wrk's 512 connections with 4.6 KB of constant bytes, on four cores (shared, two runs), in µs for each request:

| Design | User | System |
|---|--:|--:|
| A goroutine for each connection | 2.3; 2.0 | 15.5; 15.0 |
| The same without the read that fails with `EAGAIN` | 2.3; 2.2 | 15.8; 14.1 |
| An epoll loop for each core | 0.4; 0.3 | 12.9; 10.6 |

A gateway also pays 7.5 µs for the sockets to other nodes, 3.5 µs for MD5, AES and SHA instructions, and 3 µs for copies. Its roofline on this machine is thus
about 31 µs with goroutines and 26 µs with an epoll loop, before any parsing, lookup or encoding.

### What is left

µs in the gateways, from `perf` with the kernel, in a closed loop of 2,000 clients with five cores for each gateway. Each column is one run, and each sample counts once.
The miss comes from one gateway on a shared machine, where a hit took 63 µs and a PUT 206. Only its second had a collection, which otherwise adds about 2 µs.

| Work | Main job | GET hit | GET miss | PUT |
|---|--:|--:|--:|--:|
| Kernel: sending the response | 15.1 | 14.1 | 17.3 | 14.8 |
| Kernel: reading the request | 3.4 | 2.6 | 2.9 | 6.6 |
| Kernel: sockets to other nodes | 3.1 | 1.1 | 8.8 | 14.6 |
| Kernel: epoll, futexes, interrupts and other calls | 3.3 | 2.1 | 3.5 | 14.5 |
| Hash, cipher and checksum instructions | 3.3 | 0.7 | 5.0 | 16.5 |
| Go scheduler, channels and stack growth | 7.7 | 4.4 | 14.7 | 11.6 |
| Allocation | 2.8 | 1.4 | 5.7 | 9.0 |
| HTTP, and the layers above its socket | 8.6 | 6.9 | 9.7 | 7.3 |
| Signature | 6.3 | 5.5 | 7.8 | 10.2 |
| S3 handler, transfers and request log | 9.6 | 5.9 | 9.4 | 23.0 |
| Blob cache | 3.0 | 1.2 | 5.7 | 0.0 |
| Clients of other nodes, TLS records and CBOR | 10.4 | 3.1 | 17.8 | 36.1 |
| Admission, metrics and the rest | 3.3 | 2.4 | 4.6 | 5.8 |
| Total | 80 | 52 | 113 | 170 |

In the main job the metadata nodes took 20 µs and the data nodes 18, at 115,800 requests/s. The gateways used 9.2 of their 10 cores, so they are the limit.

## Options for CPU time

| Option | Result | Verdict |
|---|---|---|
| Pooling a request's state, its signature and its reader, and encoding the response's fields at once | 900 bytes less garbage for each GET. Pair (shared), together with the next row: 0.984, 0.976 and 1.001. Windows (shared): 78.4 µs against 78.3 | Kept, because collections become rarer. The pool was later [deleted](gateway-deletions.md) and [restored](small-gains-add-up.md) |
| Verifying the signature before the lookup, while the header is in the core's cache | Windows (shared): 78.4 µs against 79.3 without it, and 77.8 with neither change | Removed again |
| Prefetching the stack, the connection and the header after each wake-up, in assembly | Pairs: 0.986, 0.979 and 0.988, and 0.964 for HEAD | Rejected: 2% for unsafe code in three packages |
| Filling the blob cache on a PUT | Windows: 104,100/s against 104,200/s, and 79.7 µs against 79.1 | Rejected. It would also hide a lost blob from a test that reads it back |
| Huge pages for the program's code | Pair, whose other gateway had `gcshrinkstackoff=1`: 80.1 µs against 79.1 | Rejected |
| One core for a gateway, so that no line comes from another | Cache hits (shared): 29 and 33 µs, against 38 and 43 µs on five cores | Rejected: ten gateways have ten caches, and smaller batches |
| An epoll loop for each core | 5 µs in the table above, and at most the 9 µs of the previous row, which includes them | Not built. It needs a second, asynchronous path for lookups, blob reads and writes, and does not fit `crypto/tls` |

I expected the first three to gain 15 µs, because the profile shows their samples on first touches of memory. They gained about 2.

## Result

One search each, before parking, with steps of 2 s and a confirmation of 8 s: 95,200/s on shared cores, where 114,200/s missed its confirmation with 1.1% of slow
GETs, and 115,200/s on separate cores. The guest waited for 16 and 1.5 s. 136,000/s would need a gateway below about 65 µs, to keep a tenth of ten cores spare for collections.

Not measured: serving the admission queue in order for longer than 30 ms, and sparing a queued request its second signature check.

## Serving a burst in order for longer

The first of those was then measured: 45 ms instead of 30. Highest rates with steps of 2 s and a confirmation of 10 s, at aab6a13:

| Guest | 30 ms | 45 ms | Separate cores, 30 ms |
|---|---|---|---|
| First, always in this order | 113,782; 119,610; 120,218 | 90,919; 133,039; 138,450 | 109,726; 93,803; 93,112 |
| Second, alternating | 94,045; 121,671; 142,607 | 109,906; 127,076; 123,075 | |

The first guest suggested a gain, and the second showed none, so 30 ms stays. Separate cores were no better than shared ones. In the first round on each guest its CPUs waited
for the host for 94 to 118 s, and otherwise for at most 2.5 s. On a third guest, where they waited for 91 to 219 s, one search gave 86,713 and two were stopped below 96,000.

## Related entries

- [Pinning processes to cores](core-layout.md)
- [Parking idle connections](connection-parking.md)
