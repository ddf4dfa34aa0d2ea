# Writing 2 MiB objects

**Problem.** PUTs of 2 MiB ran at 400/s on a new cluster and at about 100/s after other load, although `dd` reached 1,400 to 1,800 MB/s
shortly before. Each cost 24 ms of CPU or more. Figures are from 32-core AMD EPYC guests with one virtual disk (ext4 without a journal,
mounted with `discard`), the servers on 16 cores, and 64 clients.

## The slow runs were the virtual disk

A probe without photostore: six writers append 8 MiB of random bytes with direct I/O and `fdatasync`, to files of 64 MiB. MB/s in each second:

| Run | Seconds |
|---|---|
| 1 | 2,373; 2,214; 2,256; 2,306; 2,323; 1,904; **478; 402; 436; 444; 452; 452; 419; 494** |
| 2 | 1,392; 1,593; 1,644; 1,660; 1,660; 1,652; 1,719; 1,585; **603; 402; 402; 452; 402; 394; 377; 427; 444** |

After about 13 GB the disk takes 440 MB/s, and deleting the files restores it. It probably is a write cache of the host, which a guest cannot see.
A short `dd` on an empty disk never gets there, and a preload of 1,000 photos with the mix after it does. In a slow run the cluster wrote
383 to 450 MB/s, and the probe directly afterwards 444 and 461. So the earlier guesses (blocks never written, hedged writes) were wrong.
One cluster left the slow state by itself after some seconds. **Compare with a probe in the same state of the disk.**

## The fast runs were limited by pages of 4 KiB

| Probe, one run of 3 s each | MB/s |
|---|---|
| Six writers, 8 MiB | 1,971 to 2,256 |
| Writes of 2 MiB; the same with 24 writers | 1,574 to 1,690; 1,354 to 1,897 |
| `fallocate` first | 1,929 to 1,996 |
| Overwriting the same files | 1,803 to 2,206 |
| No `fdatasync` | 1,501 to 1,929 |
| Through the page cache | 1,711 to 2,189 |
| While old files are deleted | 1,166 to 1,245 |
| **From a buffer of huge pages** | **4,613 and 4,773** |
| One writer; from huge pages | 1,266 to 1,929; 2,541 to 3,841 |

Queue depth, extent allocation and the fsync do not matter. A request to the device lists at most 254 physically contiguous segments, and
Go's heap has no huge pages where the kernel's setting is `madvise`. Chosen: each store copies a large batch into one buffer of huge pages.
That copy costs about 0.3 ms a replica. It was [removed later](#where-the-cpu-time-goes), once the heap had huge pages.
A batch also holds four photos now; the sealed size had reduced it to three.

## What else was tried

CPU of all servers for a PUT, in ms, in three alternating runs of 1.8 s, with huge pages and [payloads outside TLS](payloads-outside-tls.md):

| Variant | All servers | Gateways' system time |
|---|---|---|
| None | 19.9; 19.3; 20.0 | 4.8; 4.5; 4.6 |
| One system call for a payload instead of eight (chosen), with raw system calls | 19.1; 17.5; 18.2 | 4.2; 3.7; 3.9 |
| MD5 on the receiving goroutine | 18.5; 19.2; 19.7 | 4.3; 4.3; 4.5 |
| `MADV_HUGEPAGE` for pooled buffers of 1 MiB or more | 19.3; 19.3; 17.7 | 4.5; 4.3; 4.4 |
| All three | 18.0; 18.8; 16.9 | 3.7; 3.9; 3.6 |
| All three, `SO_RCVLOWAT`, and CUBIC instead of BBR | 17.0; 17.5; 17.9 | 3.4; 3.5; 3.6 |

The gains of the others are within the noise. Each also has a price: hashing inline lengthens signed uploads, huge pages loosen the memory budgets, a low-water mark hides
a slow link's progress from the watchdog, and congestion control is the operator's choice.

The goal of 14 ms is not reached. Of 19 ms, MD5 takes 3.5, the metadata nodes about 2.4 (at this rate a commit shares its fsyncs and wake-ups with few others),
GMAC 2.3, sealing 0.9, CRCs 0.9, copies in user space 1, and the kernel's TCP, disk and scheduler the rest.

## Copies

A copy hashed its source again. The MD5 of an object that is not multipart is in its manifest, and the reader verifies every byte, so a copy now takes it from there.

## Result of these changes

Three alternating runs of 2.5 s on a guest whose host was busy. The probe uses huge pages.

| | PUTs/s | MB/s to the disk | CPU ms a PUT |
|---|---|---|---|
| Probe | | 3,397; 3,209; 3,082 | |
| Before | 260; 340; 271 | 1,583; 2,086; 1,672 | 31.1; 27.3; 30.6 |
| After | 385; 302; 412 | 2,395; 1,954; 2,516 | 22.6; 25.2; 21.0 |
| MinIO, EC 4+2, which writes half the bytes | 168; 217; 287 | 543; 691; 922 | 43.1; 36.2; 31.2 |
| SeaweedFS, made durable | 192; 169; 168 | 1,204; 1,044; 1,045 | 66.3; 78.8; 84.2 |

On a quieter host the same design, without the single system call, made 477, 497 and 455 PUTs/s.

One minute of PUTs and DELETEs in equal numbers, after a preload and the 60:8 mix, with a grace period of 3 s, the scrub, and a node that joined: the disks of 6 GB were
74% to 85% full when sampled. They took 1,271 MB/s and discarded 1,146. The probe, deleting its own old files, took 2,241 before and 2,091 after. Of 13,331 PUTs, 2,137 were refused.
[Erasure had fallen behind](record-erasure.md#erasure-fell-behind-the-deletions).

## Where the CPU time goes

f7c2e12 replaced the code for the timer slack and the huge pages by host settings. It was [restored](small-gains-add-up.md).

The 23 ms above came from a busy host. On an idle guest with VAES and without AVX-512, that version takes 18 to 20 ms. Each variant below had a new cluster and 2 s of load,
in three alternating rounds. The disk fell to its slow state in many runs, so only the CPU time compares.

| Variant | ms a PUT | Verdict |
|---|---|---|
| Before | 19.4; 19.8; 19.0 | |
| Direct writes from the receive buffers, which have huge pages | 19.0; 17.1; 17.1 | Chosen. The next five rows include it |
| A timer slack of 300 µs | 17.5; 16.1; 15.8 | Chosen. The data nodes' context switches fall from 54 to 33 |
| `vmsplice` and `splice` instead of three copies into sockets | 17.7; 16.0; 15.7 | Rejected, see below |
| A low-water mark of 2 MiB, and MD5 in slices of 512 KiB | 18.5; 17.4; 16.7 | Within the noise |
| The shortest of four queues | 17.7; 17.4; 17.1 | Chosen for [its fewer hedges](write-hedges.md#hedges-and-uneven-queues) |
| No hedge before three times the mean latency | 18.3; 18.2; 17.5 | No gain |

A second guest, with binaries built without cgo:

| Variant | ms a PUT |
|---|---|
| Before | 18.8; 18.3; 17.8 |
| **The chosen changes** | **15.8; 15.8; 15.8** |
| With AES-GCM and GMAC in VAES assembly | 15.1; 14.8; 15.1 |
| With that and `splice` | 13.9; 13.7; 13.5 |

So 14 ms can be reached, with two changes that were rejected:

- **Assembly.** e585ac8 has an AES-GCM for AVX-512, four times as fast as `crypto/cipher` in a microbenchmark. It gained nothing on the first guest, which
  lacks AVX-512. 23be598 uses 256 bits, and was measured above. Both matched the standard library in differential tests. A cipher of our own beside the
  standard one is not worth 0.8 ms.
- **`splice`.** The kernel then refers to the gateway's buffer until the peer has acknowledged it, and a queued retransmission even longer. A reused buffer
  holds the next upload's plaintext, which could reach the network. `MSG_ZEROCOPY` reports when the pages are free, but copies on loopback, so it cannot be measured
  on one machine. Sealing into new pages for each blob would be safe, and pays for zeroing them; it was not built.

Multi-buffer MD5 [was measured earlier](gateway-transfers.md#md5), and loses at this concurrency.

`perf record -e cpu-clock -g` of the chosen changes, kernel included, at 495 PUTs/s. It samples 16.0 ms a PUT:

| ms a PUT | Gateways | Data nodes | Metadata nodes |
|---|--:|--:|--:|
| MD5 | 3.29 | | |
| TCP send, with the receiver's softirq | 2.59 | 0.05 | 0.11 |
| TCP receive | 0.56 | 1.51 | |
| GMAC | 0.45 | 1.41 | |
| Sealing, and copies in user space | 0.95 | | |
| CRC-32C | 0.21 | 0.59 | |
| Scheduler | 0.73 | 0.26 | 0.32 |
| The runtime's monitor | 0.06 | 0.47 | 0.22 |
| Disk writes and fsync | | 0.23 | 0.06 |
| Page faults | | 0.05 | |
| The rest: HTTP, signatures, TLS, CBOR, Raft, the index, files | 0.83 | 0.48 | 0.59 |
| Total | 9.67 | 5.05 | 1.30 |

The generator does not sign its payloads; SHA-256 would add 1.7 ms. Fast clients never reach the spool. Hashes and ciphers take 6.7 ms, and TCP 4.8.

The timer slack also applies to small objects. At 60:8 with 512 clients, a request cost 137, 135 and 141 µs without it, and 124, 132 and 136 with it.
Eight clients made 6,394, 6,882 and 6,569 requests/s without it, and 6,700, 6,503 and 6,726 with it.

## Mixed originals beside MinIO

Originals of 512 KiB to 40 MiB, 45 GETs and 15 ranges to 8 PUTs, 64 clients, no gateway cache, an idle guest. Three alternating runs of 1.5 s on new clusters, and of 2 s in the slow state:

| Disk | | MB/s to clients | MB/s to the disk | CPU ms a request |
|---|---|---|---|---|
| Fast | photostore | 3,894; 4,262; 3,429 | 1,816; 1,875; 1,685 | 7.0; 6.5; 6.9 |
| Fast | MinIO | 2,749; 2,737; 2,301 | 648; 723; 537 | 12.9; 13.1; 14.2 |
| Slow (probe: 486) | photostore | 2,179; 1,016; 810 | 918; 450; 420 | 8.5; 7.5; 8.6 |
| Slow | MinIO | 1,552; 1,914; 1,299 | 356; 333; 322 | 15.6; 14.7; 16.2 |

PUTs are 15% of the bytes, so three copies write 0.46 bytes for each byte served, and MinIO's 4+2 about half of that.

- A slow disk allows 486 / 0.46, or 1,050 MB/s. The last two runs are at 96% and 77% of that, and no design with three copies can match MinIO there.
- A disk of 3,400 MB/s allows 7,400. The 16 cores then bind first: at 6.9 ms for a request of 2.1 MB they allow 4,900 MB/s, or 1.8 times MinIO.
  The runs reach 1.4 times with 12 to 13 cores busy. Why the others stay idle was not measured; PUTs, with a p99 of 340 to 498 ms, hold part of the 64 clients.

On the fast disk, PUTs alone wrote 2,250 to 3,065 MB/s in runs of 2 s, against 3,340 to 3,890 for the probe on another guest. The lower runs had reached the slow state.
Churn for 15 s on disks that were 84% full, with a scrub and a join, wrote 1,701 MB/s and refused nothing; the probe with deletions then took 2,400.

## Related entries

- [Writing sealed payloads outside TLS](payloads-outside-tls.md)
- [Hedged writes on saturated disks](write-hedges.md)
