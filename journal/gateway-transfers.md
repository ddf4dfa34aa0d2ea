# Hashing, caching and writing bytes in the gateway

All figures come from a 32-core machine that other work shared, at a load average of 15 to 108.
Counts and CPU times are more reliable than the rates.

## MD5

MD5 costs about 3.2 ms for a 2 MiB photo, more than any other step of a PUT.

**Overlap (kept).** Bytes go to an MD5 goroutine in slices of 128 KiB, and the replica writes start
without waiting for it. The price is that a wrong Content-MD5 leaves an orphan. One run each:

| 2 MiB PUT | Overlapped | Inline |
|---|--:|--:|
| One client, median latency | 18.4 ms | 28.0 ms |
| 32 clients, requests a second | 182 | 193 |

The first difference exceeds the cost of MD5, so part of it is noise. Overlap saves no CPU, and it
showed no gain in throughput.

**Multi-buffer MD5 (rejected).** md5-simd v1.1.2 with AVX-512 against `crypto/md5`, hashing 2 MiB in
128 KiB slices. Ranges of three alternating runs, in ms:

| Concurrent streams | CPU, `crypto/md5` | CPU, md5-simd | Latency, `crypto/md5` | Latency, md5-simd |
|--:|--:|--:|--:|--:|
| 1 | 3.0–3.3 | 5.2–10.9 | 2.9–3.3 | 5.0–10.6 |
| 4 | 3.1–3.4 | 3.6–5.4 | 3.3–4.1 | 15–21 |
| 16 | 3.2–3.3 | 1.6–2.0 | 7.9–8.3 | 22–28 |

It saves 1.5 ms of CPU with 16 streams, loses with 4, and always adds latency. At 300 photos a second,
`crypto/md5` has one stream active on average. [Lanes with another scheduler](md5-lanes.md) later won.

## Blob cache

An entry keeps the pooled buffer that received the blob, and eviction returns it to the pool, so a
miss costs no copy and makes no garbage. A cache of heap slices would allocate and copy 2 MiB for each
miss; it was not built. Eviction is SIEVE, and concurrent misses share one fetch.

GET of 200 photos of 2 MiB by 32 clients, three consecutive runs of 1.5 s:

| Cache | Requests a second | Gateway CPU for each, ms |
|---|--:|--:|
| off | 1,141; 1,123; 1,114 | 3.8; 3.9; 3.5 |
| on, starting empty | 314; 1,350; 1,695 | 6.8; 1.5; 1.3 |

A hit costs about a third of the CPU of an uncached read, and no CPU on a data node. The first run
with the cache was far slower than no cache. A filling cache touches new memory on every miss, and the
machine's load was also near its peak; the run does not separate the two.

## Memory

A transfer reserves one blob before it starts, and takes up to three more only while half of the
memory is free. It therefore cannot be refused halfway. A PUT and a GET of 5 GiB left the gateway with
a peak resident size of 157 MiB, without a cache.

## Signatures

Parsing and verifying a Version 4 header takes 2.3 µs and one allocation, with the signing key and its
HMAC state cached. Debian's curl signs a body's hash without declaring it. Deferring that verification
to the end of the body would let a handler act on an unverified request, so the verifier buffers such
a body, up to 32 MiB.

## One write for a small response

net/http buffers 4 KiB, so a header and a body of 4 to 8 KiB took 2.07 write calls a GET. Collecting
them first gives 1.07. Gateway CPU went from 124 to 115 µs a request, in one run each; the rate, about
51,000 a second, did not change.
