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

The next two paragraphs describe a design that [direct reads](cold-reads.md) have replaced.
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
| `SO_RCVLOWAT` of 256 KiB (deleted later, and then [restored](low-water-mark.md)) | 3,890; 4,541; 4,146 | 2.56 | 1.00 | 3,399; 3,160; 3,027 | 2.75 | 1.41 |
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
- HTTPS wrote each record of 16 KiB with one system call. Joining them gave 1,190, 1,674 and 1,890/s against 1,067, 1,175 and 1,780, at equal gateway CPU. That is within the noise, so it was [deleted](gateway-deletions.md) after 0.2.0.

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

## More data than memory

With 2,000 MiB of objects and the data nodes in a cgroup of 1,000 MiB, loading the pages for `sendfile` had a p99 of 436 to 647 ms, against 143 to 162 over TLS.
[Large reads from the disk](cold-reads.md) has the cause and the design that replaced the load.

## What remains of a read from memory

Twice SeaweedFS's rate is about 5,400 GETs/s of 2 MiB, or 2.95 ms of the 16 cores for each. The roofline is about 1.4 ms: 0.7 to 0.8 ms for `crypto/cipher` at 2.6 to 3 GB/s,
and 0.6 ms for the gateway's two kernel copies. A GET takes 3.2 to 3.9 ms. A profile on a busy machine divides the time so:

| Process | Share of a GET | Parts |
|---|--:|---|
| Gateway | 73% | AES-GCM 26%; the two copies 19%; zeroing socket pages 3%; BBR's pacing timers and wake-ups 17%; the rest of TCP and its system calls 22% |
| Data node | 25% | Pacing timers 23%; finding and releasing pages of 4 KiB 25%; the runtime's monitor and scheduler 11%; most of the rest TCP |

Three alternating runs of 2.5 s with every segment in the page cache. The host's speed drifted by a fifth between rounds, so compare within a column.

| Variant | GETs/s | Server CPU, ms | Verdict |
|---|---|---|---|
| As shipped | 3,987; 4,888; 4,524 | 3.85; 3.15; 3.38 | 1.7 times SeaweedFS's 2,712 on the same host |
| One write for the whole response, and `sendfile` as a raw system call | 4,058; 4,777; 4,105 | 3.64; 3.09; 3.60 | No gain. `MSG_MORE` and a low-water mark of 1 MiB had none on a busy machine either |
| No pacing: CUBIC between nodes, Reno to clients | 4,350; 5,525; 4,710 | 3.57; 2.81; 3.29 | 4 to 13% more. It is the operator's choice, and would help the peers too |
| Large folios in the page cache, from a sequential read beforehand | 4,243; 4,681; 4,747 | 3.64; 3.30; 3.25 | -4 to 6%, though 20% on a busy machine. The only way found to ask for them reads aligned 2 MiB, which doubles a photo's size in the cache |

AES-GCM in AVX-512 assembly opened a block at 8.6 GB/s against 2.6. It gained nothing on the benchmark's host, which lacks AVX-512, and the project keeps no cryptographic assembly of its own.
It would save about 0.5 ms, which is the whole gap, so the goal follows once `crypto/cipher` uses VAES.

The peers again, with the [new admission to the page cache](cold-reads.md), after 4.5 s of warm-up and in runs of 2 s:

| Workload | photostore | MinIO | SeaweedFS | Median to the best peer's |
|---|---|---|---|--:|
| Uniform GET of 2 MiB, a second | 4,211; 3,241; 3,709 | 1,603; 1,732; 1,678 | 2,639; 2,712; 2,715 | 1.4 |
| Originals, GETs and ranges, MB/s | 7,783; 8,242; 8,849 | 3,854; 4,213; 4,157 | 5,371; 5,216; 5,865 | 1.5 |
| The same with 8 PUTs in 68, MB/s | 488; 4,857; 4,855 | 1,229; 2,290; 2,274 | 1,284; 1,706; 748 | 2.1 |

The first row is below the one with a full cache. Its later runs had a p99 of 72 and 59 ms against 32, which suggests that second replicas were still being read from a disk that the preceding
PUTs kept busy. In the last row's first run PUT p99 was 2.5 s, and that was not examined.

## The highest rate on renditions

600 photos in four sizes from 14 KiB to 2 MiB, 60 GETs to 8 PUTs, default flags, steps of 1.5 s and a confirming run of 4 s. The three stores took turns on one disk.

| Round | photostore | MinIO | SeaweedFS |
|---|--:|--:|--:|
| 1 | 1,584 | 1,721 | 2,209 |
| 2, on the processes and data that round 1 had left | 6,449 | 1,828 | The search exceeded 45 s |
| 3 | 1,420 | 1,561 | 1,051 |

The median is no better than the peers'. The steps that failed last did so on PUT latency, with stalls of 0.3 to 3 s, and a tenth lower GET and PUT p99 were 7 and 19 ms or less, on under 4 of the 16 cores.
So write stalls decide this figure, and not the read path. Their cause was not traced. A search of ours writes tens of gigabytes, which may exhaust the virtual disk: on a busy machine with 100 photos it gave 5,222.

**The stalls are the virtual disk's.** A PUT averages 640 KB here, so 1,500 requests/s write 440 MB/s and 5,000 write 1,400. Six runs of 9 s at each rate, three each of 56121a6 and 4060010,
had a separate process that overwrote and synced one block every 10 ms. At 1,500/s every second's PUT p99 was 15 to 22 ms. At 5,000/s four runs stayed at 21 to 35 ms. In the other two, one of each version,
the disk fell to about 440 MB/s, the probe's write rose from 4 ms to 78 to 103, and the PUT p99 to 0.9 to 3.5 s in the same seconds. GET p99 then rose from 8 ms to 61 to 86.

## Uploads, copies and downloads through real clients

An object of 208 MiB, in ms, three runs of each store in sequence on a shared machine with a load of 10 to 20.

| Operation | photostore | MinIO | SeaweedFS |
|---|---|---|---|
| boto3, multipart upload | 4,381; 3,196; 4,013 | 3,519; 4,075; 3,963 | 17,572; 4,888; 5,379 |
| The same over HTTPS | 846; 789; 750 | | |
| boto3, download in ranges | 1,014; 1,090; 1,363 | 1,035; 983; 968 | 1,539; 1,389; 1,582 |
| boto3, copy in parts | 635; 573; 578 | 503; 586; 580 | 1,399; 1,020; 1,118 |
| boto3, `CopyObject` | 508; 583; 596 | 596; 616; 624 | 1,354; 1,382; 1,417 |
| boto3, 10 copies of 2 MiB | 401; 246; 252 | 439; 393; 402 | 685; 709; 731 |
| boto3, 100 ranges of 64 KiB | 700; 661; 665 | 1,298; 1,365; 1,230 | 1,197; 1,135; 1,130 |
| rclone, multipart upload | 1,660; 1,393; 1,332 | 1,598; 1,651; 1,621 | 3,133; 3,605; 3,353 |
| rclone, download | 766; 791; 841 | 832; 825; 830 | 744; 800; 785 |
| curl, presigned PUT | 519; 526; 475 | 553; 512; 514 | 2,070; 2,132; 1,195 |
| curl, presigned GET | 172; 265; 143 | 539; 322; 362 | 311; 306; 309 |
| The same over HTTPS | 293; 279; 283 | | |

No median is more than 11% behind the best peer's. The downloads of boto3 and rclone take several times as long as curl's of the same size, and boto3 uploads five times as fast over HTTPS,
so those rows measure the clients. One PUT, and the copy of a multipart object, are near the 350 ms that MD5 needs for their ETag.
