# MD5 in vector lanes, and sealing behind it

## Problem

MD5 took 3.5 of the 5.5 to 6 ms of user time that a gateway spent on a PUT of 2 MiB. Sealing and the CRC began only after it had ended, because the
blob was sealed in place and every block moved. One connection uploaded parts of 8 MiB at 200 MB/s. The goals were 500 MB/s, and photos at twice MinIO's rate.
**Neither was reached.**

All figures are from an Intel Xeon guest with AVX-512 that had other work, with the data on a `tmpfs`. Rates varied twofold between runs, so the CPU times are the firmer result.
The generator was a closed loop that checks statuses and sends unsigned payloads. The test suites verify the bytes.

## Lanes

md5-simd [had been rejected](gateway-transfers.md#md5): it loses below 16 streams, and always adds latency. That turned out to be the library's scheduling, and no property of the method.
`go test ./internal/base/md5lanes -bench .` gives these MB/s on one core:

| Kernel | 1 stream | 2 | 8 |
|---|--:|--:|--:|
| `crypto/md5` | 602 | 598 | 605 |
| AVX2 | Uses `crypto/md5` | 884 | 3,582 |
| AVX-512VL | 655 | 1,343 | 5,289 |

With AVX-512, a stream among eight is as fast as a stream alone. So the scheduler needs no window: it runs as few workers as have lanes for the active streams, and a
stream joins at the next round of 100 µs. With AVX2, a stream that shares a core is a quarter slower. No AMD processor was measured. A lone stream uses `crypto/md5` there,
because Zen 5 is reported to take two cycles for a vector addition. The state stays in a hash of `crypto/md5`, which also does the padding and the partial blocks.

The saving depends on how many lanes are full. Gateway's user time for a PUT of 2 MiB from 64 clients, in ms:

| Variant | Runs |
|---|---|
| Before | 5.28 |
| Lanes, and a worker never yields | 3.32 |
| A new worker first sleeps for 3 ms | 2.84 |
| A worker with free lanes yields after its first round | 2.70; 2.77 |
| After every 16th round | 2.75; 2.85 |
| **After every 4th round** | 2.60; 2.25 |
| After every round | 2.48; 2.38; 2.30 |

A sleep is pure latency on an idle gateway. A yield costs nothing there, and lasts as long as the run queue on a busy one. Every round would add that delay 32 times to a photo, so it is every fourth.

## Sealing behind the MD5

The content now arrives at the offsets of its sealed blocks. Once a blob is complete, its goroutine follows the MD5 in steps of 512 KiB, seals each block in place, and
extends the CRC while the block is in the cache. That needs no second buffer and no move. Sealing during the receive was not built: it would need the blob's size and its data key
before the body has ended, and the receive takes only a third of the MD5's time. The two changes landed together, and were not measured apart.

Three alternating runs, with the servers on 8 cores. MinIO has six nodes and 4+2, and writes half as many bytes.

| | Before | After | MinIO |
|---|---|---|---|
| 2 MiB from 64 clients, PUTs/s | 186; 185; 326 | 195; 244; 454 | 144; 118; 380 |
| The gateways' user time for one, ms | 6.1; 6.5; 6.4 | 3.3; 3.0; 3.0 | |
| All servers' CPU time for one, ms | 18.8; 19.5; 19.3 | 16.7; 16.3; 14.9 | 18.7; 19.0; 17.0 |
| 2 MiB from one client, p50 in ms | 13.9; 17.4; 12.4 | 10.6; 13.0; 10.6 | 14.6; 15.2; 9.7 |
| Parts of 8 MiB on one connection, MB/s | 170; 169; 199 | 224; 201; 237 | 161; 214; 273 |

Four earlier rounds were less favourable. Their parts ran at 182 to 237 MB/s before, 137 to 234 after, and 222 to 314 on MinIO. From 64 clients they made 210 to 405, 228 to 401 and 196 to 416 PUTs/s,
with 16.0 to 16.6, 13.7 to 15.5 and 14.4 to 16.0 ms of CPU time.

## What remains

The median times within a part of 8 MiB. 500 MB/s allows 16.8 ms.

| Step | Ends after, ms |
|---|--:|
| The body has arrived | 4.2 |
| It is hashed and sealed | 14.6 |
| Three replicas are written | 27.7 |
| The part is committed | 29.8 |

[A later change](early-part-writes.md) removed this wait for parts. The replica writes could not overlap the MD5. The request carries the descriptor before the payload, and the descriptor holds the MD5 and tells salvage that the payload was verified.
The payload's GMAC also precedes it, and `crypto/cipher` computes that only in one call, so it cannot follow the blocks through the cache.

| Option | Outcome |
|---|---|
| Store a part as blobs of 2 MiB | Rejected. 146 to 330 MB/s, and 1.1 to 1.7 times the rate of the preceding run without it. But every read and write of such an object would seek four times as often on a hard disk, and the index would hold four times the blobs |
| The same, with the last blobs halving down to 512 KiB | Rejected. 133 and 333 MB/s, beside 146 and 320 |
| Stream the sealed blocks, and send the descriptor and the tag last | Not built. It changes the protocol of the data nodes, and a slow client would hold their memory. The MD5 and the commit alone bound it at about 500 MB/s |

Clients that upload several parts at once, as the AWS CLI and rclone do, overlap these steps anyway.

In a profile of all servers under PUTs of 2 MiB, MD5 now has 5%. GMAC has 10%, the CRCs 6%, sealing 5%, and the kernel's copies 17%.
