# Throughput with 2 MiB objects

**Problem.** Uniform GETs of 2 MiB are only 1.3 times as fast as SeaweedFS's, and PUTs vary fourfold. All figures are from
32-core AMD EPYC guests with the servers on 16 cores, 64 clients, and 3 s runs.

## Reads

[The read path](read-path.md) has the later work, which halved these costs.

A miss in the gateway's cache costs 7 to 7.8 ms of CPU. The gateway spends 58% in system calls, 16% in AES-GCM, 10% in the CRC and
6% in copies; a data node 45%, 25%, 15% and 10%.

`crypto/tls` reads about one record with each system call, so I tried a read-ahead buffer of 128 KiB again, on a quiet machine:
2,061 and 2,159/s with it, 2,003 and 2,127/s without, at equal CPU. Rejected, as in [transport](transport.md). The cost
seems to follow the bytes that the kernel copies, and not the number of calls.

## Writes

This was the first attempt. [Large writes](large-writes.md) has the cause.

| Situation | PUTs/s | `dd oflag=direct,dsync` shortly before, MB/s |
|---|---|---|
| New cluster with 300 objects | 385; 396; 422 | 2,303; 1,673; 1,640 |
| 1,000 objects, after reads, signed payloads | 453 | not run |
| 1,000 objects, after reads and the 60:8 mix | 75; 142; 102; 99 | 1,837 (zeros); 1,726; 1,472; 1,442 |

In the slow runs PUT p99 is 1.2 to 2.1 s and the servers are mostly idle. On the same machine SeaweedFS wrote 1.2 GB/s through
the page cache, against our 0.64 GB/s of direct appends. One guess, untested, is that the virtual disk is slow for blocks that were
never written, and that the fast runs reused freed ones. The next step is to record the data nodes' write and fsync latencies in
a slow run, and to compare buffered writes there.

A second guess was that a saturated disk makes gateways write late blobs again, which saturates it further. Three clusters each ran
PUT, the mix, PUT and PUT. The disk received 12,507, 10,860 and 10,377 MiB during the first PUT run, and 3,192 to 10,489 MiB during the later ones.
One of the two gateways hedged only 88 to 117 writes in each series, of about 1,500 or more, so rewrites do not explain it: the disk takes
fewer bytes a second.

## Measuring

The rate search trusted one failed step, so one stall capped it. It now repeats a step that fails narrowly. Its gain was not
measured by itself. The confirming run is never repeated at the same rate.

Garage 2.2 ran beside those three clusters, with 128 clients on small objects: 668 and 876 requests/s within the limits at 60:8, against
58,300, 70,024 and 73,722/s with 512 clients. Its third run, and one of three with 2 MiB objects, stopped at an error in the preload. That is too
little for the comparison table. One upload and a pause of 1 s before the preload avoided the error, and gave the closed-loop figures in the
manual. The same did not help SeaweedFS without fsync.

## Further cases and limits

- Keep `/sys/kernel/mm/transparent_hugepage/enabled` at `madvise` or `always`: huge pages can double a virtual disk's write bandwidth.
