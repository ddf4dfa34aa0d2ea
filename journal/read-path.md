# The read path

**Problem.** A 2 MiB GET that missed the gateway's cache cost 7 to 8 ms of server CPU, as much as in SeaweedFS. The data node read, checksummed and
encrypted bytes that were [sealed](sealed-blobs.md) already, and the gateway decrypted them twice.

Unless noted, the figures are three alternating runs of 2 s on an idle 32-core AMD EPYC guest, with the servers on 16 cores and the gateways' cache off.
"Evicted" drops the segments from the page cache every 0.1 s, so some reads still hit it.

## Large reads

| Option | Verdict |
|---|---|
| A second, plain connection that a TLS connection authorizes | Not built. It needs a handshake, liveness checks and descriptors of its own, and its payloads must be matched with calls |
| The payload between two TLS records of the same connection | Chosen. Writes use that framing too, and budgets, relays and hedging stay as they are |
| A GMAC over the payload, as writes have | Not needed: the gateway verifies the blob's tags, and the data node would have to read the bytes |

`sendfile` from a cold file would block a connection's other responses and its keepalives. So a worker first loads the pages, with `POSIX_FADV_WILLNEED`
and a read of one byte in each 128 KiB, which waits for them. A bad sector between two such bytes delays that connection, and the verified read after the bad tag reports it.

The first version waited with a `sendfile` to `/dev/null`, and the table below measured that one. It failed on data larger than memory. With the data nodes in a cgroup of 1.5 GiB and
2.4 GiB of objects, on a busy machine, it served 366, 473 and 484 GETs/s with a p99 of 1.7 to 2.1 s, against 761, 796 and 781 with 0.2 s over TLS. Each page was accessed twice, which presumably
moved cold blobs to the active list, so that loaded pages were evicted before their turn. One more run each: 314/s, with 1.1 blobs read from the disk for each GET; 733/s and 0.7 with the single bytes; and
669/s and 0.7 over TLS. Evicting the page cache, as the table does, had not shown this.

2 MiB, 64 clients, 1,000 objects, uniform. CPU is the median in ms for one GET; the metadata nodes add 0.2 to 0.4. Each row below the second changes one thing in it.

| Variant | GETs/s | Gateway | Data node | Evicted: GETs/s | Gateway | Data node |
|---|---|--:|--:|---|--:|--:|
| TLS on every hop | 1,825; 2,070; 1,939 | 3.83 | 3.31 | 1,613; 1,896; 1,787 | 3.94 | 3.69 |
| `sendfile`, with the socket changes under "Small reads" | 3,493; 4,075; 4,088 | 2.39 | 1.19 | 3,010; 2,742; 3,011 | 2.85 | 1.76 |
| `SO_RCVLOWAT` of 256 KiB (kept) | 3,890; 4,541; 4,146 | 2.56 | 1.00 | 3,399; 3,160; 3,027 | 2.75 | 1.41 |
| `cachestat` to skip the load, and one advice for the whole range (the second is kept) | 3,464; 4,161; 4,076 | 2.46 | 1.14 | 3,360; 3,172; 2,842 | 2.69 | 1.51 |
| Huge pages for pooled buffers (rejected) | 3,455; 3,706; 3,640 | 2.65 | 1.36 | 3,214; 3,135; 2,827 | 2.71 | 1.69 |
| Reno instead of the host's BBR (not adopted) | 4,950; 4,780; 4,660 | 2.38 | 0.69 | 3,217; 3,055; 3,224 | 2.71 | 1.10 |

- The load walks the pages a second time, which was 17% of a data node's profile. Skipping it gained almost nothing, so that was a wrong guess.
- Without the `fq` queue discipline, BBR paces with a high-resolution timer, which is dear in a guest. Congestion control is the operator's choice, so the sockets keep the host's.
- A low-water mark hides a slow link's progress from the watchdog. The kept version also reads after 20 ms, which the measured one did not.
- What remains in the gateway: AES-GCM 25% (3 GB/s a core; Go does not use VAES), the two kernel copies 20%, and most of the rest TCP. Moving each block over
  the preceding tags is 1%, so opening blocks as they arrive was not built.

## Small reads

About 5 KB, uniform over 20,000 objects. CPU in µs for one GET. Each row adds to the one above. The second row also has unrelated changes in the gateway.

| Variant | Data node at 10,000/s | Gateway at 10,000/s | GETs/s with 512 clients | Data node |
|---|---|---|---|---|
| Every read on a worker | 168; 145; 152 | 466; 450; 456 | 84,259; 89,068; 91,459 | 38; 36; 36 |
| `preadv2(RWF_NOWAIT)` on the connection's goroutine; the gateway reuses its timer and channel | 159; 156; 155 | 466; 468; 459 | 89,612; 91,067; 81,729 | 37; 35; 38 |
| Raw system calls on the sockets between nodes | 147; 153; 154 | 406; 412; 404 | 94,216; 93,215; 94,862 | 35; 34; 35 |
| The reading goroutine writes the response | 117; 115; 124 | 409; 403; 419 | 100,051; 103,232; 95,572 | 29; 28; 29 |

Removing the worker gained nothing by itself: the response still woke the writing goroutine, and a third of the node's profile was context switches.
The data node still checks the CRC of a small sealed read. That is under 2% of its profile, and it flags a bad copy without a second call.

## Through other clients

One gateway on a busy machine, one run of `wrk` or three of `curl` each. Public and presigned GETs of 2 MiB ran equally fast (1,970 and 2,014/s, one object), and HTTPS at 1,547/s.
One `curl` took an object of 512 MiB at 1.3 to 1.6 GB/s, and at 0.7 to 0.8 over HTTPS, with the first byte after 12 to 38 ms. rclone took 0.8 s and the AWS CLI 3.9 s.

- A range reserved its whole blob, so a gateway served 64 ranges of a large object at a time. A range of up to 256 KiB is now copied out of a cached blob, and reserves only
  itself. Ranges of 4 KiB went from 25,499 to 36,794/s with 256 connections; on an object of 2 MiB, which was not limited, from 23,981 to 30,771, so much of that is noise.
- HTTPS wrote each record of 16 KiB with one system call. Joining them gave 1,190, 1,674 and 1,890/s against 1,067, 1,175 and 1,780, at equal gateway CPU. That is within the noise.

## Beside the peers

`DURATION=2 PHOTO_COUNT=250 DEV_FLAGS="--node-flag gateway:--cache-size=0" scripts/bench-workloads.sh originals renditions`, without its rate search: closed loops of 64 clients,
warm page caches, three alternating runs. SeaweedFS is made durable, and MinIO writes half as many bytes. No request failed.

| Workload | photostore | MinIO | SeaweedFS | Median to the best peer's |
|---|---|---|---|--:|
| Uniform GET of 2 MiB, a second | 3,848; 4,182; 4,125 | 1,902; 1,769; 1,594 | 2,671; 2,633; 2,621 | 1.6 |
| Its server CPU, ms | 3.96; 3.68; 3.74 | 8.30; 8.81; 9.35 | 5.56; 5.77; 5.77 | 0.65 |
| Originals of 512 KiB to 40 MiB, GETs and ranges, MB/s | 8,173; 8,292; 8,264 | 4,347; 4,641; 4,077 | 5,656; 5,626; 5,402 | 1.5 |
| The same with 8 PUTs in 68, MB/s | 4,476; 4,032; 3,735 | 3,358; 3,688; 3,164 | 2,321; 2,301; 2,332 | 1.2 |
| Renditions of 14 KiB to 2 MiB at 60:8, a second | 7,669; 6,870; 6,493 | 2,029; 2,706; 2,510 | 2,716; 2,857; 2,773 | 2.5 |
| Their GET / PUT p99, ms | 14/72; 15/108; 16/93 | 28/514; 34/246; 32/240 | 35/137; 35/137; 32/136 | |

## More data than memory: not solved

The six data nodes share a cgroup of 1,000 MiB, with 2,000 MiB of objects, on the idle machine:

| Path | GETs/s | Server CPU, ms | p99, ms |
|---|---|---|---|
| TLS | 1,321; 1,382; 1,406 | 9.3; 9.8; 9.3 | 162; 143; 150 |
| `sendfile` | 1,351; 1,278; 1,310 | 6.5; 7.4; 6.7 | 647; 610; 436 |

`sendfile` saves CPU, but its tail is three to four times as long. The guess, untested, is that some loaded pages are still evicted before their turn, so that a connection waits
for the disk. Pinning them in a pipe with `splice` would prevent that.
