# The load generator

## Problem

The target is 68,000 requests/s on 16 cores, and twice that under overload, with every answer verified. A generator that shares
the machine must cost much less than the servers, and must not hide a stall by waiting for it.

## Decisions

- **Own HTTP/1.1 client and signer.** An earlier measurement put a 200-byte call through `net/http` at about 90 µs of CPU for both
  ends, and an SDK adds its middleware. The generator writes head and body in one call, derives the signing key once a second, and
  parses three response headers. An SDK-based generator was not built, so the gain was not measured.
- **Immutable keys whose bytes are a function of an ID.** Each 4 KiB block is a 16-byte tag and a window into a 1 MiB random pool.
  Verifying is a comparison, with no hash and no stored digest, and generators on different hosts can share a preloaded set. The
  cost: it cannot test overwrites, and a compressor with a window above 1 MiB could shrink the data.
- **Histograms for each second, in the output.** Percentiles of several generators cannot be averaged, and a whole-run p99 hides a
  bad second.

## Measurements

Against an in-memory `net/http` server on 16 cores, with the generator on 8 other cores of a 32-core AMD EPYC guest. Compilers were
running on the same machine (load average about 12), and each row is one run. Default workload unless noted.

| Generator | Offered | Achieved | Generator CPU per request |
|---|--:|--:|--:|
| Closed loop, 256 clients | | 249,675/s | not recorded |
| Open loop, one dispatcher starts a goroutine for each request | 147,748/s | 139,204/s, p99 158 ms | not recorded |
| The same | 195,398/s | 135,094/s | not recorded |
| Open loop, a finished goroutine takes the next due request | 60,000/s | 59,892/s, p99 5 ms | 67 µs |
| The same | 150,000/s | 150,058/s, p99 55 ms | 44 µs |
| The same | 200,000/s | 181,389/s | 41 µs |
| Closed loop, 32 clients, GET of 2 MiB | | 10,026/s (21 GB/s) | 684 µs |

The first guess was that starting a goroutine is so cheap that one dispatcher suffices. It stopped near 135,000/s, about half the
closed loop's rate. The likely cause is that, with every slot taken, each request waits for the dispatcher to be scheduled; this was
not profiled. The same commit also cut the buffer of a request in flight from 256 KiB to the largest object's size, and the two
changes were not measured apart.

On that machine the search was dominated by stalls of 100 to 270 ms, which appeared at any rate from 45,000/s up, and it ended at
35,345/s. The search believes a single failed step, so it needs a quiet machine.
