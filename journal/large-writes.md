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
That copy costs about 0.3 ms a replica. Writing from the received buffers would save it and lose the huge pages, so it was not built.
A batch also holds four photos now; the sealed size had reduced it to three.

Not built: copying the next batch during a write. Six nodes on one disk hide that gap. By estimate, a node that has a disk of several GB/s
to itself loses a third to it.

## Sealed payloads outside TLS

A sealed blob was encrypted again for each replica, and decrypted by each. Sending it with only its CRC is unsafe: whoever can change packets can
keep a CRC, and all replicas would acknowledge bytes that never open. Data nodes cannot check the blocks' own tags without decrypting them.

| For 2 MiB on one core | ms |
|---|--:|
| MD5 | 3.5 |
| SHA-256 | 1.7 |
| AES-GCM | 0.89 |
| GMAC, which is AES-GCM with the payload as additional data | 0.62 |
| CRC-32C | 0.10 |

Chosen: the gateway computes one GMAC under a random key, and sends key and tag inside TLS. Six passes of AES-GCM and six copies become four passes of GMAC.
The payload travels on the same TCP connection between two TLS records, so lanes, budgets, liveness and firewalls are unchanged. A faster keyed hash could save
up to 2 ms more, but none that is a standard has a faster implementation in Go. An observer sees ciphertext, whose key also needs the salt that stays inside TLS.

## What else was tried

CPU of all servers for a PUT, in ms, in three alternating runs of 1.8 s, with both changes above:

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

## Result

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
